# `user restore` said that a whole archive lacked pages

**Found by** the tester of the operator's tools. Within a second of another restore through the same node, while mail arrived, 5 of 20 failed with "the archive lacks 1 pages".

**Cause.** A snapshot learns its pages' versions from a fresh listing of the log, but looked for their records in one that was kept for up to 1 s.

**Fix.** Opening a snapshot makes the kept listings expire. Listing again at each miss would have slowed repair, where misses are common.

**Cost.** A few more listings for each restore.

**Test.** `a_snapshot_has_the_log_that_came_just_after_the_last_was_read`.
