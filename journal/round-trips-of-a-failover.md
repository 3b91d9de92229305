# The round trips of a failover

**Problem.** With etcd 0.34 s away, the first delivery after a kill took 2.4 to 3.9 s, and once 4.05 s, against the promised 3 s.

**The limit** is three round trips among three nodes: the claim, the publication, and the note that stands in for the third disk. From four nodes on it is two.
It took seven or nine, and more if a call ran past its 1.5 s and was repeated.

| step | before | now | what changed |
|---|--:|--:|---|
| A read before the claim | 0 or 2 | 0 | A swap goes unread only if the node has just checked etcd for a restore. *Just* was 1 s from the asking, which a slow check used up by itself. It now grows with that check's round trip |
| The claim | 2 | 1 | etcd's status, which shows a restore, was asked for after each answer. It now goes beside the request |
| A read after the claim | 2 | 0 | The watch showed a copy its own claim before the answer did, and that prompted a read. The publication queued behind it |
| The publication | 2 | 1 | As for the claim |
| The note | 1 | 1 | It could also wait 0.25 s behind the node's stamp. Notes now have a lane of their own |

**Why an early status is enough.** A restore shows as a raft log that is too short for its revision. The status has both, and the log's lead over the revision never shrinks.
So an early status shows every restore that a late one would. It can also show one that never was, if it is older than the stored index. Then the node asks again in the old order, and believes only that.

**Measured** as in `test_slow_etcd`, on 32 cores at a load of 40 to 75, with lightly optimised builds. In half of the runs etcd had been slow for 0.5 to 3.5 s before the kill.
The four changes were not timed one by one.

| 40 runs each | least | median | 90% | worst | over 3 s |
|---|--:|--:|--:|--:|--:|
| Before | 2.43 | 2.67 | 3.32 | 3.89 | 16 |
| Now | 1.12 | 1.25 | 1.41 | 2.16 | 0 |

The 0.2 s above the limit was a client's call that had come to the new active too early, and sat out its pause. A new epoch now ends that pause: 12 more runs took 1.04 to 1.17 s.

With etcd 0.8 s away, a database never failed over before, since each call ran out of time.

**Not built.** Remembering the status for each connection: behind a proxy, a connection outlasts a restore. A failover in one write: [that was built before](a-switchover-in-one-write.md), and broke.
