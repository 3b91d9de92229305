# A read in one round trip, from any node

**Problem.** In a fleet, 98% of clients enter through a node without a copy. It has no [witness](lease-or-round-trip.md) to send along, so the active probed an acker.
A read took two round trips, and a delivery four: two for RCPT and two to save.

**Chosen.** The client's node asks one acker for its witness while it asks the active. The active answers at once, and names the sessions that counted when the query arrived.
The node accepts the answer only if the witness is one of them. A session never resumes, so it does not matter which of the two spoke first. No clock is involved.
If no fitting witness has come 10 ms after the answer, the query goes again for the active to prove, and the node asks the other acker from then on.
RCPT is a read, so a delivery now takes three round trips.

| option | verdict |
|---|---|
| Ask both ackers, and take the first | Not built. Six messages a read, where one acker takes four, as the probe did. A sick acker costs one slow read, and is then avoided |
| One witness for all the reads that wait | Not built. In a fleet a node seldom has two reads of one database under way, and [pipelines](pipelined-commands.md) share their call anyway |
| No probe for a read that grants `\Recent` either | Rejected. A dropped answer would take the flag with it. Such a read still takes two round trips |

**Measured** by `candor-bench fleet --commands --actives 1`, with 3 ms between nodes. One run each, on a machine that was busy with builds, and busier in the first.
So the differences overstate the gain, which is one round trip. Only this change concerns these rows.

| median | floor | before | after |
|---|--:|--:|--:|
| NOOP | 3 ms | 13.0 ms | 4.4 ms |
| delivery | 9 ms and a sync | 23.1 ms | 14.8 ms |

**Checks.** The model `witnessed_reads` has 332,120 states. It finds a stale read if a witness is reused, if sessions are not compared, or if a dropped acker is named.
The simulator finds one with `AcceptAnySession`. It also holds a read to 1.3 times that of the active's own clients, whichever acker is paused.

**Wrong guess.** That cutting the active off would show the sabotage. An active whose links go down forgets its ackers, and probes. The links must stay up, and be slow.
