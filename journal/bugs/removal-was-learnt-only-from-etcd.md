# A removal was learnt only from etcd

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** A node was down while another was removed. While it could not reach etcd, it kept a link to the removed one, though all its other peers knew better.

**Fix** (`host/src/members.rs`). A node without etcd asks its verified peers in turn who was removed, and ends those links. It does not save their word,
nor believe it of itself: one peer must not be able to remove nodes for good.

**Left.** The link exists until a peer that knows has answered. Nothing can end that: with no such peer and no etcd, the node's disk and messages are those of a run without the removal.
Making no link until etcd answers would stop a restarted node from passing mail on during an outage. A removed node has no copy that counts, so it can only pass requests on.

**Cost.** A new question, four a second from each node while it lacks etcd.

**Test.** `test_a_node_without_etcd_learns_of_a_removal_from_a_peer`.

**Narrowed later.** The link is needed to ask who was removed, so it stays. But in a cluster of more than three, a node that has started carries no mail over any link, and takes no other node's token,
until etcd has admitted it or a majority has answered. A restarted node in a minority without etcd therefore passes nothing on.
Test: `test_a_node_that_missed_a_removal_takes_no_nodes_token_until_a_majority_has_answered`. A node that kept running while it was cut off from etcd and from all who know is as before.

## Closing the rest

| Option | Outcome |
|---|---|
| No link until etcd has admitted the node | Built, in commit 26cac511. The expected failure then passes. But a node that restarts during an outage of etcd passed on no delivery in 30 s, with all four peers up. Today that whole test takes 4 s. The link that it forbids carries no mail and no token, and a node that kept running is not helped. Not adopted |
| Trust a peer only for a time after hearing etcd or a majority | Not built. Two copies in a minority would stop serving without etcd, and a removal within that time is still missed |
| Remove a node only once all others have confirmed it | Not built. Of two dead nodes neither could be removed, and dead nodes count against the quorum |
| `node remove` names the nodes that are down | Built first. But it still succeeded |
| **Remove the node at once, but succeed only once all others have saved that** | Built. Of two dead nodes, the first removal fails, the second succeeds, and so does the repeat of the first |

**Cost.** `node remove` fails while any other node is down, or was added and has not run yet. Before `upgrade finish` it cannot ask, and is as before.

**Tests.** `test_members.MissedRemoval`. The link itself [cannot be avoided](../two-limits-checked.md).
