# Running the planner, and changing the set of nodes

**Problem.** Somebody has to order moves, without mail depending on it, and without loading the coordinator. These choices
were reasoned, and only the chosen ones were built.

**Election.** Each order is a swap of one database's record, and its active checks it. So two planners can exceed the caps, but
harm nothing, and the election may be simple.

| option | why not |
|---|---|
| The lowest node that is up, by each node's links | Under a partial partition two plan for good, and one that lacks the coordinator blocks all |
| A lease that is always renewed | An idle cluster would write to the coordinator for ever |
| **A lease that is renewed only while there is work** | Chosen. A successor waits five rounds: 5 s, or 15 s with 150 nodes |

The planner keeps no state. Every node times its peers' absence itself, so a successor does not begin the 30 minutes again.
A node that the planner cannot reach keeps its copy as long as the database's active hears from it.

**Rebalancing waits to be asked.** The record does not say who chose a preferred active, or ordered a move. A planner that
always evened things out would undo an operator's switchover within seconds. But the actives are evened out once after the planner's
own moves. I had hoped that choosing targets well would do. After a drain and a lost rack among 12 nodes, one was preferred for 6 databases and others for 2.

**A bad disk is drained, not just emptied.** A disk with no copies is never caught lying. It would look sound and empty,
and so be the first to get copies again.

**The set of nodes.** The layout still names the first nodes, since the first placement follows from it. Changes are two sets that
only grow, *added* and *removed*, and no number is used twice (I11). The coordinator alone would not do: after a wipe, no node would
link to an added one, and databases whose copies had moved there would wait. So each data folder keeps the sets too, and each node
merges what it knows back into the coordinator. Merging needs no order and no version. One gap remains: a node that is added
just after a restore, through a node that has also forgotten, may get a number that is in use. Admission then takes it for a twin.
