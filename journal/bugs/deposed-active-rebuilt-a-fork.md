# A deposed active finished a rebuild alone after a restore

**What broke.** The active was cut off and replaced. Its heirs saved mail and went down, and etcd was restored. The old active found its
own record, rebuilt both other copies, served without that mail, and gave its UIDs out again.

**Found** by reading. The simulator knew, and kept the new copy from saving its placement in just that case.

**Cause.** A swap that succeeds was taken to show that nobody had replaced the active. In a restored coordinator it shows nothing.

**Fix.** The restore is noticed, and its records are doubted: `../a-restored-coordinator.md`, which has the cost and what is left.
The active then takes no step of a move until an acker that counts has echoed a probe. The deletion that followed is in `forked-copies-were-deleted.md`.

**Test.** `a_deposed_active_finishes_no_move_alone_after_a_restore`, which also shows the loss if the restore goes unnoticed;
the model's `REBUILD_AND_RESTORE`; `test_forcing.BrokenPromise` for noticing it in a real etcd.
