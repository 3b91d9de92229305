# Other users of etcd hid a restore

**Found by** the tester of the core. After `etcdctl snapshot restore`, other software wrote 200 keys before any node looked. Two old copies then served a mailbox without saved mail.

**Cause.** A restore showed only while the new raft log was shorter than the stored index.

**Fix.** The revision is stored beside the index. Each revision since must have added an entry to the log, so writes no longer make up for the restore.
That revision comes from a second look: one from before the index could be too low, and raise a false alarm.

**Test.** `test_a_restored_snapshot_is_noticed_though_etcds_other_users_write_first`.

**Cost.** A field in the generation's key, and one more read when that is written.

**Left.** Leases and failed transactions add entries but no revision. With as many of those as the old log had entries, etcd is in a state that it could have had:
[old-copies-fail-over-after-an-unseen-restore.md](old-copies-fail-over-after-an-unseen-restore.md).
