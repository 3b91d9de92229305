# A few bytes of flush map could take a gigabyte

**What broke.** One altered number in a seed made the passive fill 500 MB, and stall for seconds,
before the digest refused it. A map file could do the same.

**Found** by the `replica` fuzzer, as its slowest input.

**Cause.** A span could name every page there is, and walks of the map visited every page number up
to the highest, written or not.

**Fix.** A span's pages share one record, so it is refused beyond `MAX_JOB_PAGES`. Walks skip the
chunks that were never written.

**Test.** `a_span_longer_than_any_record_is_refused`.
