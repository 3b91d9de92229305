# A damaged tail was passed over in silence

**Found by** the tester of the archive.

**What broke.** An active died while etcd was down, and the object with its last log was damaged. The restore lacked a message that had been on two disks, and `verify` said that all was whole.

**Cause.** A damaged tail counted as an empty one, and no audit read `tails/`.

**Fix.** A damaged tail fails the restore, unless a sound one goes as far. So does a missing one, since each node's marks name its tails. Audits read the tails.

**Cost.** A damaged tail cannot show that a failover has replaced it, so it needs `--accept-data-loss` until the log has passed its end.

**Test.** `a_tail_that_is_damaged_or_goes_missing_fails_the_restore_and_its_rehearsal`.
