# A map with versions from beyond its own point tripped an assertion

**Found** by the `map` fuzzer. It takes a forged map with a right checksum.

**Cause.** The digest covers the entries, but nothing tied them to the map's position in the log. The next
epoch then began below a page's version, which so changed its meaning.

**Fix.** A map is refused unless every version is at or before its last record.

**Test.** `a_map_with_a_version_from_beyond_its_own_point_is_refused`.
