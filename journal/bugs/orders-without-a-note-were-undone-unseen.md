# Lockouts without a note were undone unseen

**Found by** the review of weakened promises, and left open by the first fix.

**How it showed.** A suspended user logged in after a forcing, if etcd had been wiped, restored or away at the order. So did one after a restore to an earlier time, or to the latest if the order was seconds old.

**Cause.** No note passed for no order. And a restore knew nothing of later orders.

**Fix.** The notes say from which commit on they are complete, and otherwise all logins wait. An order waits for the archive, and `candor restore` compares its accounts with the latest: [safeguards.md](../safeguards.md).

**Cost.** After a forcing with a new etcd, and after most restores onto real hosts, logins wait for `confirm-accounts`. An order takes an upload longer, and up to 10 s as an outage of the archive begins. While etcd and a node are both away, it takes effect but gets 503.

**Tests.** `test_unnoted_orders`, `test_an_order_of_which_etcd_never_heard_outlasts_a_forcing`.
