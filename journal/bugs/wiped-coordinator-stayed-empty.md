# A wiped coordinator stayed empty, so the next failover had to wait for every copy

**What broke.** Status looked healthy, but when an active later died its databases waited for it.

**Found** by `test_etcd.Wiped.test_with_all_nodes_running`.

**Cause.** Copies reread their record when a watch shows another version. A record that is gone shows
in no watch. The layout and the noted commit positions were not put back either.

**Fix.** Whenever a node's watch starts afresh, its copies reread their records, and it stores the
layout and its notes again.

**Again.** Deleting the keys of a running etcd breaks no watch (`test_etcd.KeysDeleted`). A node reads its own
record every few seconds, and now takes its absence for a fresh start.
