# One scheduler for a node

**Problem.** [Admission](overload.md) judged each database alone, and counted a message for 50 recipients as one operation. `candor-bench cliff` shows what that cost.
Each figure is a ratio to a control in the same run. They come from a very busy machine, and "after" is a lightly optimised build.

| cliff | before | after, each run | aim |
|---|---|---|---|
| `many-databases`: p99 of saved mail, 240 databases against 6 | 15 | 0.97, 1.5, **9.7**, **28** | 2 |
| `newsletter`: other users' p99 | 8.1 | 0.86, 0.97 | 2 |
| The newsletter's rate, against one recipient a message | 3.9 | 1.6, 1.7 | 0.5 |
| `starved-node`: other users' p99 | 6.4, under four times the mail | **3.3**, **9.8**, and up to 13 in the first 2 s | 2 |
| `reconnect`: other users' p99 beside 12,000 TLS clients | not run | 1.75, 1.65. They were in after 12 and 20 s | 2 |

Those ran on two shared threads. With the pools of threads, one run each gave: `many-databases` 1.0 (301 ms), `newsletter` 1.65 at 1.45 times the rate,
`starved-node` **2.05** (2.8 in the first 2 s), and `reconnect` 1.9 (37 ms, all in after 2.8 s, no suspicion).

**Chosen** (`router::scheduler`).

- *Overload is the node's verdict.* The queues of all databases on one other node form a lane, and the lanes' total must stand. Among over 16 nodes the least window shrinks
  with the fleet, down to one operation, and a failover excuses only the two nodes that it concerns. Before, any failover excused the whole node for 5 s.
- *Nobody says what is bulk.* An operation's first 32 units of cost go at once. A query is one unit, a change two, and 64 KiB one more. Further calls take turns in one window, which narrows
  whenever a person's operation takes twice its calm time. A turn stops counting after 250 ms, so a dead node holds up no bulk, and bulk always advances.
- *Background work* is in the same line at an eighth of the weight. So far that is the making of summaries. Repair has its own budget at the disk, and replication never waits here.
- *A starved node* needs four things at once to send its clients away: a crowd of modest accounts, its partners' suspicion, under 0.75 cores, and 750 ms of ticks that are 75 ms late.
- *New IMAP clients* wait in the kernel's backlog, and come in at 200 to 10,000 a second, as the node's own lateness allows. Settled clients [earn further places](letting-clients-in.md).

`candor-bench overload` at five times the capacity, in one run: just under 90% of the capacity, at a p99 of 225 ms, and no refusal afterwards.

**In the seeded model** (`scheduler::tests::fleet_cases`), 150 nodes with 2,400 databases stay fully busy at three times their capacity, at a p99 of 151 ms, and are normal 2 s later.
One overloaded node among them has 225 ms, and the others' users 10. Changes crowd queries out under overload, since their target is longer: the same work then makes 30% fewer answers.

**Rejected on paper.** Marking bulk in each protocol would miss the next kind. One line for all bulk calls would put a download behind a whole newsletter. Shedding without
the partners' word would empty every node of a fleet that is slow all over.

**Wrong guesses.**

- That 200 ms of a queue that does not shrink is evidence among 150 nodes. A pause's backlog is spread so thinly that 44 operations were refused by chance. It now takes 64 arrivals, or 1.5 s.
- That three ticks 8 ms late, with under half a core, mean starvation. A machine with six times more work than cores met that, and a greedy account's neighbour was refused.
- That refusing connections is cheap. At 1,000 a second it took a starved node's whole share, and the ratio was 6.1. It now refuses 200 a second at each port, and the rest wait in the backlog.
- That an operation's first calls are small. 100 first syncs at once raised others' p99 to 369 ms. With a call that names many messages as bulk from the start, it was 98.

**What stands in the way.**

- `many-databases` met its aim in two runs of four, at 217 and 290 ms. In the others, p99s of 3.6 and 5.6 s have the shape of a slump's grace: the rate of answers falls while 3,000 senders connect,
  the verdict waits, and after 3 s the oldest go first. The first of them had no failover. The cause is not proven. Not tried: no grace while the node's own threads are behind.
- With the pools and 6 databases, 3,000 senders who try again at once drew 23,000 refusals a second, and saved mail fell to **55% of the capacity**. With 240 it did not fall.
  Probably the sessions' threads no longer run late, so refusals are not spread out. Not tried: spreading them whenever they outnumber the answers.
- A starved node still pays for ending 1,000 sessions, and for refusing their return.
- `large-commands` misses 50 ms: others' p99 was 50 and 54 ms beside 100 searches, 98 beside syncs, 38 and 80 beside STOREs, and 98 and 145 beside expunges. An EXPUNGE's size is known only at the active.
- The active's [shares](fair-shares.md) and the intake's window for memory remain rules of their own.

## A higher floor for new connections: no gain shown

The floor of 200 connections a second is below a busy server's steady logins. So we tried 800, in `fleet --nodes 9 --faults site --seconds 12`, on a machine that waited 47 to 144 s a run for its host.
From 3 s after the loss, the p99 to open was 1.6, 4.9 and 6.2 s with 200. With 800 it was 6.3 and 2.0 s, and one run did not end within its 65 s. Saves waited as long, so the machine set those times, and the guess is neither confirmed nor refuted.
That floor also fails the test of a node that can bear only 500 a second. The guess has [since been confirmed](letting-clients-in.md). That floor is not in the product. Its commit is in the history: "Let in more connections than a busy server's steady logins".

## The cliffs on a quiet machine

**Senders who try again at once.** We blamed the refusals. Those of a client that has just been refused are now spread out whenever refusals outnumber answers, which cut them from 58,000 a second to 3,800.
But saved mail only went from 55% of the capacity to 58%. The capacity had been measured in an empty cluster's first 2 s. Measured as the crowd is, with six databases, in one run each:

| a node near its bound on memory | 128 senders, saved a second | 3,000 senders | a node's MiB, of 640 |
|---|--:|--:|--:|
| turns frugal, as in the product | 4,030 | 3,806 | 392 to 416 |
| does, but keeps its helpers | 6,135 | 6,431 | 394 to 432 |
| never does | 10,039 | 10,711 | 811 to 861 |

So the crowd costs 6% at most. What halves the rate is `server::memory`, on a node with few copies. With 240 databases the crowd got 112%.
The second row suggests that a frugal node could keep a helper for each copy. That is not built.

**A newsletter** raised others' p99 1.3 times, in one run with no change to it. The earlier run had 2.1, so it is on both sides of its aim.

**A starved node still misses,** at 4.2: 124 ms against 29. Each of its threads gets a share of the crowded core, so it had 0.3 to 0.6 cores. The rule now allows 0.75, and no gain from that has been shown.
In the quiet run nobody suspected it, and it served 989 of its clients' 1,000 operations a second. Their 300 deliveries need its disk wherever they come in, beside the control's 50.
On a busy machine it was suspected after 2 s, and shed its clients after 3.7 s, under the old rule.
