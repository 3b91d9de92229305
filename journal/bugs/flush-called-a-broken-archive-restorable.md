# Flush, status and verify called a broken archive restorable

**Found by** a review of 509fc70.

**What broke.** They did so with the packs gone, the last segment cut short, the uploader's folder not mounted, or a page set's
log missing.

**Cause.** Packs were never listed. A replay stopped at a damaged segment, though its log had been uploaded again. An empty folder
passed for a new archive. The audit asked for log up to a set's start, not its end.

**Fix.** Each session, flush and hourly check lists the newest set's packs, and takes a new set if one is missing. A replay goes
round a damaged segment. An uploader asks the other copies' nodes when the history began, and writes nothing if it finds none, or
a later one. If no node has its mount, none can tell.

**Tests.** In `tests/damage.rs`: `a_flush_notices_that_the_packs_have_gone`,
`a_restore_goes_round_a_damaged_segment_that_was_uploaded_again`, `no_archive_is_begun_where_other_nodes_see_one`,
`an_audit_asks_for_the_log_up_to_the_end_of_the_newest_set`.

**Cost.** About five more requests for each check, and a new frame.
