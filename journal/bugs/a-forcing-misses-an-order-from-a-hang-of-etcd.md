# A forcing misses an order from a hang of etcd

**Found by** the tester of orders and outages of etcd.

**What broke.** An order was confirmed while etcd hung. Before etcd answered again, two disks went back and the third node died. The forcing undid the order, and logins did not wait.

**Cause.** A hang raises no raft term, so the notes in etcd pass for complete. The only other notes were on those three disks.

**Fix.** None yet, and neither of these two was built. Such an order could get 503, but then every outage of etcd would fail every change of password. Or all logins could wait after every forcing. See [safeguards](../safeguards.md).

**Cost.** After a forcing that follows such a hang, the operator must repeat the orders of that time.

**Test.** `test_unnoted_orders.Forced.test_an_order_that_was_given_while_etcd_hung_outlasts_a_forcing`, which is expected to fail.
