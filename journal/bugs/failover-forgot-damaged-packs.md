# A failover forgot the damaged packs that a scrub had found

**What broke.** Found by reading: if the uploader changed before the next page set had ended, later sets went on naming the
damaged pack, and a flush called that restorable.

**Cause.** The finding was in the uploader's memory alone.

**Fix.** The scrub leaves an object in `damaged/` for each such pack. For new sets, flushes and the choice of pruning's anchor,
that pack counts as missing.

**Tests.** `the_next_uploader_replaces_a_pack_that_a_scrub_found_damaged`.

**Cost.** A new kind of object, which earlier programs ignore, and one more listing with each of the packs.
