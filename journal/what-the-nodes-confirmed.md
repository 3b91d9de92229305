# Asking the nodes what they have confirmed

**The problem.** Both disks of a commit forget it, and both nodes restart before etcd has a note of it. [No bytes are left](what-no-design-keeps.md), and the database went on in silence.
That entry says that no third witness exists. It overlooked one: in a fleet the client's connection is mostly on another node, and every reply tells that node the commit position.

| option | verdict |
|---|---|
| Each node notes what it has confirmed in etcd | 150 nodes by 2,400 databases, every few seconds, and still seconds late. Not built |
| Ask at every activation | An ordinary failover has a copy that kept running, and would wait for the slowest of 150 nodes for nothing. Not built |
| **Ask when no running copy vouches for the log's end** | Chosen. That is when UIDs are skipped too. It costs nothing on the commit path |

The candidate asks last of all, when it holds the best log. So the other copies are fenced, and its own timeline is the database's. A position from an earlier timeline was kept
or given up by the operator. A higher one than the log's end joins the copy's `told_commit`, so the usual rule waits, and forcing shows it.

`Route::seen` would not do: a late reply of an old epoch lowers it. The model finds that (`confirmations::Mutation::KeepLastReply`).

**Cost.** One question to each node. If a node is down, such an activation waits until the candidate's process is 2 s old, since a link that is coming up looks like a dead node.
A linked node that does not answer holds it up for 5 s at most.

**What remains.** Nobody knows if the node that passed the reply on has restarted too. So the active has [a third party save the position first](bugs/two-forgetful-disks-went-on-in-silence.md). Nobody is asked if it is cut off or paused just then. The model
assumes that no reply of a dead active is passed on after the question was answered. A node that wakes from a pause can do that.

**Checks.** `confirmations` in the model, `the_node_that_passed_a_confirmation_on_makes_the_database_wait` in the simulator, and `test_confirmations`.
