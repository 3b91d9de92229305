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

## The third party's memory ended with its process

Found by the second reader of the limits, and with a clean restart by the tester of clients' records. After a power cut of all three nodes the loss was still silent, though every party had been up. So it was if the third node was merely out of reach at the next start.
A node without a copy counted as a third party too, and no activation could know to wait for it.

**Fix.** The active's node now holds the reply, since only it knows which acker has the commit. It waits until one of these has *saved* the position, and an activation after both holders have restarted hears each.

| Who | Saves it in | Is heard, because |
|---|---|---|
| The other acker's node | `commits-a` and `commits-b`, with one write and one sync for all that has come | The activation needs its answer. The record that drops it, or ends its move, has the position instead |
| Two of the active's three *stand-ins*, among eight nodes or more | The same files | The activation needs two of the three |
| etcd | The active's note | No activation does without it |

They are told in that order, each when the one before is down, suspect or late. The last resorts are under "Misses".

| Option | Verdict |
|---|---|
| Every such activation waits for the third node, even if it was dropped as an acker | Built first. In 20 scenarios of the simulator two copies restart while the third is dead, and must go on. So one dead node stopped mail. Now a dropped acker is told only if etcd has failed, and is heard if it is up |
| etcd whenever the third copy is out, in a fleet too | By arithmetic one dead node of 150 makes 5 MB/s of notes. Hence the stand-ins. Not built |
| The third copy syncs the log before the reply | It keeps the mail too. But the standby would lose its batches, and a slow one would need the notes all the same. Not built |

**Cost.** Each change waits for one more round trip and one synced write of a block, now also in a fleet. Replies share both.
With three nodes, six databases, a lightly optimised build and a load average near 75, in two runs of 200 deliveries a sender, the median rose from 3.7 and 4.1 ms to 8.1 and 7.9 ms. With 16 senders it rose from 11.9 and 9.0 ms to 13.5 and 12.7 ms.
A database whose holders have restarted together also waits if two of its three stand-ins are down, or if an acker cannot read those files. `candor coordinator vouch` ends that.
While the third copy is out, and there are no stand-ins, each change is as slow as etcd. To skip a slow one would bring the loss back, as the model's `SlowCoordinatorIsSkipped` shows.
Over eight nodes, notes in etcd are spaced out in proportion, so that a whole fleet writes at most 1.1 MB/s. Among 150 nodes a reply that needs etcd may wait half a second. Both figures are arithmetic.

**Misses,** found by the tester of this fix. Each needs the third copy to be out.

| Nobody saved the position, or was heard, if | Now |
|---|---|
| Only the active was cut off from etcd | The acker's node writes the note |
| etcd was down, and there were no stand-ins, or they were copies | As a last resort any node that is up saves it |
| Stand-ins merely echoed, before `upgrade finish` | Until then there are none, so etcd is told |
| A party had failed a moment before | Each reply tries it afresh, and waits for up to 50 ms. While etcd hangs and a copy is out, that costs each change up to 0.2 s, by arithmetic |
| A removal took the cluster below eight nodes while the database waited | Its stand-ins are still waited for, down to six nodes |

**Left.** A party that has failed counts as down while it takes over 50 ms. A node that was the last resort is heard only if it is up. With no other node and no etcd, [no design can tell](../what-no-design-keeps.md). Before `upgrade finish` nodes save nothing. A removed node takes its notes with it.

**Tests.** `test_two_liars`, above all `test_a_third_node_that_crashes_too_still_knows_of_mail_that_its_copy_lacks` and `StandIns`, which fail without this fix.
The model `third_parties`. The last four scenarios of the simulator's `two_liars`.

## Attempts at what is left

**The 50 ms.** We raised them to 2 s. With one of three nodes dead and etcd paused, each delivery after the first then took 1.5 s, where it had taken 0.12 to 0.17 s. That is one run of six deliveries, on a busy machine.
An etcd that takes longer than its calls may would still be missed. While a reply waits, a slow etcd and a hung one look alike, and mail must flow with a hung one. So every bound leaves this case, and the longer one was not kept.
It has no test, since the simulator lacks that bound and a real run depends on timing.

**The last resort that is down.** Waiting for it was built first, and stopped the mail whenever one node was dead: see the table above. [No design can tell](../what-no-design-keeps.md) that run from one in which the node never returned.
The simulator's `a_dead_node_that_alone_has_saved_the_position_is_waited_for` shows the loss, and is expected to fail. It first checks that the database waits if that node is back.
