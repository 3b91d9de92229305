# A restore's reservation gave up early, or shut the archive's owner out

**Found by** the tester of recovery.

**What broke.** After 3 s of `SlowDown`, two restores shared a UIDVALIDITY. And a restore by root left `restores/` unreadable for the nodes' user, whose backups then failed.

**Cause.** The reservation used a client with two retries, since some servers answer that request with 501 for good. The folder was made as the caller.

**Fix.** After any other failure it asks again, with the restore's patience. What it has made goes to the owner of the archive's folder.

**Cost.** None.

**Tests.** `test_a_restore_waits_out_slow_down_for_its_reservation`, `test_what_a_restore_by_root_writes_is_the_archive_owners`.
