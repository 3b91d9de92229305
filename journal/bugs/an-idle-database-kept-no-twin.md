# An idle database does not replace a lost twin

**Found by** the tester of disks.

**What broke.** The twins were deleted, or had one write error. Some 25 s later `log` was truncated on all nodes, and they crashed. Confirmed mail was gone, and the database waited.

**Cause.** Only a later write to the log calls `Twin::begin`.

**Fix.** Open. A fix in `keep_room` was begun, but not finished.

**Cost.** None.

**Tests.** None.
