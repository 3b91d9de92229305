# A map with an epoch from after its own last record tripped an assertion

**Found** by the `map` fuzzer. It takes a forged map with a right checksum.

**Cause.** The table of epochs was checked against the log's end, but not against its last record. The
copy could then lead in an epoch below one in its table. The first guess, a page's version from beyond
the map's point, was wrong, but was possible too.

**Fix.** A map is refused unless every version and every epoch's start is at or before its last record.

**Tests.** The two `a_map_with_a…_is_refused` in `store/src/map/image.rs`.
