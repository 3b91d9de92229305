# A restart hid a wipe of etcd from logins

**Found by** the tester of orders and outages of etcd.

**What broke.** A forcing undid a suspension, and etcd was wiped. A node that restarted before an active had recorded the gap let the suspended user in.

**Cause.** That etcd had forgotten was a flag in memory.

**Fix.** The flag is gone. The node looks at the generations that it has seen end, which `etcd-seen` already kept.

**Cost.** A wipe of long ago counts too, for a database in doubt whose notes were never renewed since. Its logins wait for `confirm-accounts`.

**Test.** `test_unnoted_orders.Forced.test_logins_wait_if_the_nodes_restart_between_that_wipe_and_the_next_activation`.
