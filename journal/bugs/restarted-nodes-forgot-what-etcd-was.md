# Restarted nodes forgot what etcd was

**Found by** the tester of the admitted limits. After `snapshot restore`, another user of etcd took 400 leases. Restarted nodes saw no restore, and one with an old disk
helped a deposed active to serve INBOX without confirmed mail. The same leases let a restored stray member pass for the real etcd.

**Cause.** Both checks went by the length of the raft log, to which each lease adds. Only running nodes remembered the revision and etcd's cluster id.

**Fix.** Each node saves both in `etcd-seen`, and reads that before its first request. A lower revision is a restore. Fewer than half of the servers are used only if their cluster is the one that the node last used.

**Cost.** One synced write of 4 KiB a second at most, and none while etcd's revision stands still. Older releases ignore the file.

**Left.** Other users who add both enough leases and enough revisions, before any node looks, leave etcd in a state that it could have had.

**Tests.** `test_restarted_nodes_notice_a_restored_snapshot_that_leases_hide` and `test_nodes_do_not_start_on_a_restored_member_whose_raft_log_has_grown`.
