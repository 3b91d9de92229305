# A new active kept deleted mail, and a full disk stayed full

**What broke.** After a restore, in a cluster that had had a legal hold, an EXPUNGE freed no room. The database took no new mail until `confirm-accounts`.

**Found** by `test_it_frees_room_in_a_cluster_that_has_had_a_hold_too`, in 5 of 16 runs. The active's disk now fills first, since it has the files in `stand-in/`, so the test meets a switchover.

**Cause.** Only the active's node asked which holds the restore had undone, once a second. Until a new active had its answer, any account might be held, so what was deleted in that second was kept.

**Fix.** Each node asks for all its copies. What it learns holds for the whole timeline.

**Left.** A node that becomes active within a second of its own start still keeps that second's deletions, until the accounts are confirmed.
