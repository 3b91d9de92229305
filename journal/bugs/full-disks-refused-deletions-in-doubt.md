# Full disks refused deletions until the accounts were confirmed

**Found by** the tester of logins.

**How it showed.** After a forcing or a restore, EXPUNGE got "try again" on full disks, even in a cluster that never had a hold.

**Cause.** Any hold may have been undone, so every account kept its deleted mail, and that needs room.

**Fix.** A cluster that never had a hold keeps nothing, once the node has read that from both its data folder and etcd. If etcd has forgotten, all logins wait anyway.
In other clusters a deletion of up to 2 MiB of entries is exempt from the need for room, as a MOVE is.

**Cost.** In those other clusters, deleting still frees nothing before `confirm-accounts`, since the mail may be evidence.

**Tests.** `test_deleting_in_doubt`.
