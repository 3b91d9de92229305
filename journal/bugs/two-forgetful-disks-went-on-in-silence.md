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

**Left.** Mail needs no etcd. So a reply waits 250 ms at most, and after a failure none waits for 5 s. The built-in coordinator is not waited for, since it lies on a node's own disk.
Nor is a third copy that is up and an acker, but has yet to get the last 25 ms. The tester of this fix showed that a frozen node counts as up for 0.7 to 1.5 s, and lost a message in that time. Closing that takes waiting for the third copy or the note, which has not been tried.

**Test.** `test_etcd_knows_of_each_message_that_was_confirmed_without_the_third`. The simulator's nodes make only the regular notes.
