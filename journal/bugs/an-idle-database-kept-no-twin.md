# An idle database did not replace a lost twin

**Found by** the tester of disks.

**What broke.** The twins were deleted, or had one write error. Some 25 s later `log` was truncated on all nodes, and they crashed. Confirmed mail was gone, and the database waited.

**Cause.** Only a write to the log noticed a deleted twin, and only a later one began a new twin.

**Fix.** Each sample of the disk's space notices a twin that was deleted, renamed or truncated, and begins one 10 s after a loss. A copy that opens without a twin gets one at the first sample.
The store and the replica do no new work, so an idle database stays idle.

**Cost.** Three more `stat` calls a copy at each sample. An idle copy whose twin keeps failing tries again every 10 s.

**Left.** There is no twin for those 10 s.

**Tests.** `test_twins_that_failed_or_were_deleted_return_to_an_idle_database`, and `a_deleted_twin_returns_though_the_log_is_idle`.
