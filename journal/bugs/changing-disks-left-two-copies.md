# A copy that changed disks was given up before the new one was whole

**Found by** the tester of replication.

**How it showed.** `disk retire` emptied a sound copy while etcd was down. One replaced disk then stopped the database until it was forced. Even without a fault, the database ran on two copies for the whole seeding.

**Cause.** The copy took a new folder id and no files, though the record still listed it as an acker.

**Fix.** Its files are [copied while it serves](../one-inventory.md), and it keeps its id. A copy that has stopped working still starts empty, but only after a read of the record shows it dropped, or beside a lone active.

**Cost.** Each write passes one more lock, which notes it if its file is being copied. No copy changes disks while etcd is down.

**Test.** `test_changing_disks.InService` and `WithEtcd`.
