# Slow machines

**Problem.** A dead node lost its actives in a second, and a slow one kept them. On three servers 3 ms apart, 150 ms of
delay on one gave waits of 0.6 to 1.3 s for as long as it lasted. A disk at 100 I/Os a second gave 2 to 3 s, for 15 s.
What did move never came back. The aim: 50 ms at p99 from 2 s after the fault starts, and no move without a fault.

**Who judges.**

| option | why not, or why |
|---|---|
| Each active times its own passives, by database | A quiet database has no evidence, and a standby is meant to lag |
| A node judges itself, and hands its actives over | A node short of processor or behind a slow link is slow at that too |
| One elected judge, or scores in etcd | Seconds, and one more thing that must be well |
| **Each node pings up to six partners, and has one vote** | 200 small frames a second when busy and 24 when idle, at any size |

Only the last was built. Two votes make a *suspect*, so one bad link or one sick judge makes none, and with one vote
each most nodes can never be suspects at once. A vote goes to all nodes, but only while it stands.

**What is judged.** Every 60 ms a partner's worst figure is compared with the tail (p95 of 10 s, or the worst of the last
0.4 s) of the median other node. It is a *strike* if it is four times that, and also more than users would overlook.

| symptom | figure | overlooked below | a vote after |
|---|---|---|---|
| `disk` | the longest write of any log, finished or not | 40 ms | 0.7 s of strikes |
| `link` | the longest ping, answered or not | 40 ms | 0.7 s |
| `processor` | how late a timer rang | 40 ms | 0.7 s |
| `packet_loss` | retransmissions that were needed, either way | 2% | 0.35 s |
| `bad_pages` | found in the last 5 s | 250 | at once: the node reports it |

Strikes fade at a twentieth of that pace, so short stalls add up. Reads and page writes are not timed: they differ
between nodes that are equally well. The vote ends 10 s after the last symptom.

**Who acts.** The suspect's passives, unasked. Two trusted passives can activate without a word from the old active
(I7), so nothing waits for its disk, queues or link. A suspect stays the standby, and is the last choice as a source of
pages or log, as a relay and as a keeper of passwords. The others still copy log to segments for it if it falls a ring behind (I9).

**Coming back.** The preferred copy takes its database back once its node has been no suspect for 20 s, then 40, then 80,
and no sooner than 60 s after a start. One database goes first, and the rest 5 s later. It stops at 80 so that all are back
within two minutes. So a fault that follows each return costs two switchovers in 90 s, and one that returns sooner costs none.
An operator's switchover sets the preferred copy, so it stays.

**Numbers.** Three servers 3 ms apart, peak load, faults of 20 s, one run each, on the first version. The p99 in ms from 2 s
on, for clients of the other nodes; without a fault it was 43 to 50. `git show 3e239de9:docs/reference/performance.md` has later runs.

| fault | on its actives | on its passives |
|---|---|---|
| 150 ms of delay | 49 | 50 |
| a quota on the processor | 46 | 50 |
| a disk that stalls 1 s in 5 | 61 | 66 |
| I/Os of up to 400 ms | 57 | 56 |
| 100 I/Os a second | 73 | 736 |

**Wrong guesses.**

- *Pings would show packet loss.* TCP hides most losses, and stalls for 200 ms on a few. With 5% loss on one machine's
  namespaces, the actives left after 3.2 s, and the p99 from 2 s on was 137 ms. With the kernel's counts they left after 1.7 and 1.6 s.
- *An ordinary switchover needs no third node.* That is the 736 above. The candidate adopted a log as soon as the sick
  copy had answered. The old active's log was longer, so it could not follow until the epoch was published, and
  publishing waited 3 s for the sick disk. A candidate now gives a well copy 0.5 s to answer.
- *A slow acker is dropped once.* It kept up by fits and starts, and changed each record every second. It now stays out until it is well, or needed.
- *Equal disks are equally slow.* Three disks with one cap were not: only the active reads pages. Such a database would be
  passed round for ever. If a symptom moves with the databases, that much is now excused for ten minutes.
- *A storm can be judged like the rest.* Its sweep took the whole processor, so ticks were late and the actives left after 1.2 s,
  with a p99 of 800 ms meanwhile. Bad pages are proof and need no strikes.
- *A node whose link breaks is dead, not slow.* A starved node's link broke, and that cleared its name.

**Limits.** With three nodes there is one suspect at a time, and the next can be found 10 s after the last has recovered.
A node that is steadily 40 ms further away than its peers are from each other stays a suspect. A disk that is slow only
for reads is not noticed. Packet loss is counted on Linux 4.19 and later.
