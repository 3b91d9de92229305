# Two forgetful disks went on in silence

**Found by** the review of weakened promises. With the third copy out, both other disks forgot a confirmed message and both nodes restarted. The database went on without a word, though etcd had been up.
We had rejected the fix for its cost, without trying it.

**Cause.** Nodes noted their commits in etcd only every 3 s. A node without a copy is a witness of the replies that it passes on, but among three nodes there is none.

**Fix.** While a copy is down or no acker, a node that holds the commit notes it in etcd before it confirms the change (`host::vouching::noting`). After such a loss the database waits, and forcing reports it.
The mail itself is gone, since no bytes of it are left.

| Option | Verdict |
|---|---|
| The active holds every reply | By estimate, a fleet that has lost a rack would write 7 MB/s to etcd, and fill it between two compactions. Not built |
| **Only the client's node waits, and only if it is a holder** | Built. Among 150 nodes that is one call in 75 |

**Cost,** with three nodes, one of them down, six databases, and a load average near 80. One run each, of 300 deliveries a sender:

| Senders | Median before | now | p99 before | now |
|--:|--:|--:|--:|--:|
| 1 | 1.6 ms | 11.3 ms | 13.7 ms | 21.9 ms |
| 16 | 7.8 ms | 17.2 ms | 19.2 ms | 47.5 ms |

Most of that is the 10 ms between a node's notes, which bounds how fast it fills etcd. With three ackers up, nothing waits.

## The rest

The tester of that fix lost a message all the same: a frozen node counts as up for about a second. Nor was there a note if etcd was slow, down or built in, or if the third copy merely lagged.

**Cause.** The rule guessed from links and from the record whether a third party knew. Only an answer shows that.

**Fix** (`router::third_parties`). A node that has a copy confirms a change once three nodes know its position, or the coordinator does. A node keeps what it is told in memory, with
[what it has confirmed itself](../what-the-nodes-confirmed.md). Nodes are told first, and the coordinator too after 7 ms. While a copy is out the coordinator comes first, and nodes after 250 ms.
The reply goes without them only when each has failed. A party that has failed is told again until it answers, and no reply waits for it meanwhile.
Below level 5 a node is only asked for an echo, which shows that it runs and so is about to get the log.

| Option | Verdict |
|---|---|
| Wait until the third copy has synced the commit, or etcd has a note | It would outlast a crash of all three nodes. But the standby gets its log every 25 ms, so nearly each change would write to etcd, or wait for the slowest disk. Not built |
| Stop waiting once too few nodes are left to make three | The model broke it: the node that has failed may be the holder, and then the one that is left would have done |
| **Tell the nodes, and the coordinator if they are late** | Built |

**Cost.** One more round trip between nodes for a change that comes through a node with a copy: among three nodes, each one. Replies share their messages.
A node rewrites its whole note, so one with over 20 copies leaves 0.5 ms for each between two notes. By arithmetic, 200 copies would otherwise write 400 MB between two compactions. That bound has no test.
If a node freezes while etcd takes no notes, replies wait once for about a second (0.94 s in the simulator), until its link ends. If etcd hangs while a node is down, they wait once for up to 1.5 s.

**Left.** With no third party up, [no design can tell](../what-no-design-keeps.md). And a node's memory ends with its process. So the loss is still silent if that node crashes or is cut off too,
before the third copy has the commit or etcd has a regular note.

**Tests.** `test_etcd_knows_of_each_message_that_was_confirmed_without_the_third`, `test_etcd_knows_of_mail_just_after_the_third_has_frozen` and
`test_without_etcd_the_third_node_knows_of_mail_that_its_copy_lacks`. The model `third_parties`. The last two scenarios of the simulator's `two_liars`.
