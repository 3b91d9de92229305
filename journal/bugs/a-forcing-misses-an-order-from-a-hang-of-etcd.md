# A forcing misses an order from a hang of etcd

**Found by** the tester of orders and outages of etcd.

**What broke.** An order was confirmed while etcd hung. Before etcd answered again, two disks went back and the third node died. The forcing undid the order, and logins did not wait.

**Cause.** A hang raises no raft term, so the notes in etcd pass for complete. The only other notes were on those three disks.

**Fix.** An order is confirmed only once etcd has its note. Otherwise it is in force, and gets 503 with the advice to repeat it.

The other way was to let logins wait. But to etcd and the two old disks, this run is the same as one in which all three nodes died before the order.
So all logins would wait after each forcing for which no node kept running, and confirming would then let the intruder in after all, since nobody could name him. That was not built.

**Cost.** While etcd is away, every new password, revocation, suspension, deletion and hold fails, although it takes effect. One that is not repeated can still be undone, as its answer says.

**Test.** `test_an_order_in_a_hang_of_etcd_is_confirmed_only_once_it_outlasts_a_forcing`.

## Why an order that is not repeated cannot be kept

Take two runs that differ only in such an order. It reached neither etcd nor the archive, which is why it got 503, and the disks that had it are gone. So the forcing or restore
reads the same bytes in both runs, and must treat the account alike. It can keep that user out only by keeping everybody out for good. Refusing the order would leave an intruder in throughout the outage.

`test_an_order_that_got_503_and_was_not_repeated_outlasts_a_restore` is expected to fail.
