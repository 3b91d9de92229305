# A forcing was dropped without a word

**Found by** a search for chance failures, in which the nodes were stopped for up to 0.3 s at a time.

**What broke.** `force-activate --accept-data-loss` waited 25 s and said "has not come online". No copy had had the order.

**Cause.** The order had 2 s, and its outcome was ignored. Within that time the node first waited for proof that the operator was still there.
That proof had to be seen within 100 ms of a keepalive's answer, which comes once a second. An order for a disk had the same flaw.

**Fix.** `Peers::order` takes the proof once for all nodes, before their time begins. A sign of life that came after the question counts for 1.5 s.
The command says so if the order was not sent, or if no copy confirmed it.

**Cost.** If a node stalls just after an operator's last sign of life, it may act on a sign that is 1.5 s old, where the limit was 0.1 s.
A stall just after the check always had that effect. A late change to a mailbox is still refused, since its proof must follow the position that it names.

**Test.** `test_forcing_orders`.
