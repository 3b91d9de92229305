# A node that was lost as a growth began held it up for good

**Found by** the tester who checked the clients' record against the promises.

**What broke.** A node died after the order to grow, and before an added database with a copy there had had an active. That database waited for "the newest mail",
though it never had any. No copy was rebuilt, `archive flush` failed, and only a forcing ended it.

**Cause.** A first activation hears all three copies, because a record that looks new may come from an etcd that has lost its data. Only an active can move a copy.

**Fix.** During a growth, a node whose copy of such a database has waited 2 to 4 s for one other copy asks the databases that have started for their slots.
If they serve every slot between them, the added one has no mail, whatever etcd has forgotten. The node then names the two present copies as the record's only pair, by a swap
that fails if the database has started meanwhile. The activation follows the usual rules, with the nodes' votes, and the planner rebuilds the third copy.
A record that is doubted after a restore of etcd is believed only if the owners are also sure of their slots.

The swap also takes the next epoch. At first it did not, and in the simulator a copy that was activating took the change for a restore of etcd.

**Not chosen.** Letting any two empty copies start: after etcd and one disk are lost, they would hide the third's mail. Placing the database anew: every node has saved the list of first copies, which only grows.

**Limits.** With two of its three nodes absent, the database waits for one. The model does not search this step. The simulator runs it, and the proof from the slots is tested only from outside.

**Tests.** `test_a_growth_ends_though_a_node_is_lost_before_the_first_activation`, and the simulator's `first_actives`.
