# A drain that went on was called cancelled

**Found by** the tester of the operator's tools.

**What broke.** Just after a restore of etcd, `node drain --wait` said so, and exited with 1.

**Cause.** It read the orders from etcd before the nodes had put them back. Rebalancing and growth were read in the same way.

**Fix.** Those answers add what the node itself remembers.

**Cost.** None.

**Tests.** `test_a_drain_is_shown_before_the_nodes_have_put_it_back_into_etcd`. A full etcd keeps the nodes from winning the race.
