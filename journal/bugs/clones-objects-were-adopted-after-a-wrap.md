# Once the ring had wrapped, a clone's objects passed for the cluster's own

**Found by** the tester of the archive.

**What broke.** A copy of a stopped cluster wrote to its archive. If a ring's worth of mail came before `archive resume`, the alarm ended by itself, and a restore served the copy's
message under production's UID.

**Cause.** Whatever lay before the ring counted as the cluster's own, and nothing remembered the earlier verdict. The next page set then shared pages with the copy's, since their versions were equal.

**Fix.** A point in the log is own, foreign, ahead or unknown (`upload::foreign`), and the kept segments help to judge it. A foreign one is recorded in etcd, and stops uploads for
as long as that segment is in the archive. A page set shares pages only with one that the log's hash chain ties to this database, so a clone that nobody noticed cannot spoil the latest state either.

**Cost.** After a gap in the archived log, the next page set uploads the whole database. A flush reads one more key from etcd. Below format level 5 the verdict is kept only in memory.

**Test.** `test_resume_finds_a_clones_log_after_the_ring_has_wrapped`, `a_clones_log_stays_foreign_after_the_ring_has_wrapped`, `a_page_set_after_a_gap_takes_no_page_from_a_clone_that_went_unnoticed`.
