# Where the healthy tail comes from

**Problem.** With no fault, `candor-bench fleet` had a p99 of 33 to 72 ms to save and 27 to 45 to open. The limits are 25 and 15, and the floors 9.2 and 3.0.

**Method.** An experimental build (229cfa2d) wrote down a span for each stage, stamped each frame with its time, and had switches that changed between the windows of one cluster.
These are p50/p99 in ms, on 32 quiet cores with one ext4 disk, at the full rate. Each column is one window of 7 or 10 s. The last two are from a second cluster.

| stage | as it was | without BBR | and a deputy | without BBR, joining after 0.25 ms | without BBR, no floor |
|---|--:|--:|--:|--:|--:|
| **p99 to save** | 31.4 | 30.1 | 28.4 | 25.5 | 24.0 |
| **p99 to open** | 28.0* | 17.3 | 15.5 | 23.2* | 12.6 |
| A poll | 7.4/23* | 7.2/15 | 6.7/13 | 6.1/13* | 5.4/11 |
| A query, from the client's node | 5.8/12 | 5.7/12 | 5.2/11 | 4.8/9.6 | 4.2/8.5 |
| A short frame, one way (1.5 on the wire) | 2.4/5.2 | 2.3/4.9 | 2.2/4.6 | 2.1/3.9 | 1.9/3.3 |
| A save, at the active | 6.7/13 | 6.8/13 | 6.3/13 | 5.8/11 | 5.3/11 |
| A synced write of the log | 0.8/4.1 | 0.9/4.4 | 0.9/4.5 | 0.8/3.2 | 0.8/4.6 |
| A short read from the disk | 0.6/2.9 | 0.7/3.1 | 0.7/3.3 | 0.4/2.0 | 0.4/2.5 |
| The delay line's own lateness | 0.1/1.8 | 0.1/1.8 | 0.1/1.8 | 0.1/1.5 | 0.1/1.2 |
| The client's lateness in beginning | 0.8/2.5 | 0.8/2.5 | 0.8/2.2 | 0.8/2.3 | 0.8/2.0 |
| Late witnesses | 43 | 0 | 0 | 0 | 0 |
| The longest wait | 103 | 61 | 55 | 61 | 44 |
| **Cores a node** | 1.18 | 1.16 | 1.26 | 1.44 | 1.82 |

\* A cluster's first window. It has a longer tail whatever the switches. Probably users are still opening second sessions, and a login takes over 20 ms.

So no one stage has the tail. A save is six crossings between nodes, and each waits for a busy thread at both ends.

**Chosen.**

- *A second thread joins in after 0.2 ms, not 1.* At a server's peak [the one thread](one-thread-has-the-floor.md) is nearly saturated. This gains about 4.5 ms, and **costs about a quarter more processor time**.
  Its cost in a saturated node was not measured.
- *No BBR on the links for the log and for calls.* It was that kernel's default, and every 10 s it keeps only four packets in flight for 200 ms. Its gain shows best in two later windows on tmpfs, without the floor,
  on a crowded machine at real-time priority: a long frame's p99 fell from 21 to 3.9 ms, saving from 30.7 to 19.3, and opening from 15.2 to 9.7.
  CUBIC bears loss badly: at 5%, the lossy node's own clients had a p99 of about a second. That was not compared with BBR.

**Result,** at 913247a5, in three runs of 25 s: 26.8, 25.5 and 26.1 ms to save, and 15.7, 15.1 and 15.6 to open. **Both limits are still missed, narrowly.**

**Tried and left out.**

| option | result |
|---|---|
| A deputy: one thread joins after 0.25 ms, and the rest after 1 | In the table. It lies on the same curve, with more mechanism |
| Two or three threads have the floor | The same curve, on tmpfs: 22.6 ms at 1.9 cores and 20.7 at 2.2, against 20.9 at 2.2 for 0.25 ms |
| No floor | Within both limits in its one window, for 55% more processor time |
| Joining after 0.08 ms (9196f0ef) | Unknown. The machine's host was busy in all three runs: see below |
| A group waits for the write before it, not for its commit (d2261d2f) | No gain that showed: 20.5 ms against 20.2, on tmpfs, across other changes too |
| The log through threads, at an urgent priority, or a sixteenth of the page writes in flight | 29.2, 30.2 and 29.9 ms, against 28.4 and 34.0 without |

**Wrong guesses.** Checkpoints, read-back, index misses and the copies' locks. A read at the active took 0.9 ms, and under 60 turns a second of all locks took over 0.5 ms.

**Left.** A profile of a node is flat, but for wake-ups at about 16%. Links and copies on a thread apart from the sessions might give the gain more cheaply. That was not built.

## The nine faults

The p99 to save/open on the affected databases, from 0.5 s on. One run each. Every answer that was checked was right, and no database moved but the sick server's.

| | quiet, 25 s, 913247a5 | its longest wait | tmpfs, 5 s, real-time priority, no floor | suspected after, ms | busy host, 25 s, 9196f0ef | its longest wait |
|---|--:|--:|--:|--:|--:|--:|
| none | see above | 68 | 19/12 | | 65/34 to 182/96 | 364 |
| lies | | | 19/10 | | 110/53 | 219 |
| a storm | 27/16 | 141 | 19/10 | 61 | | |
| 100 I/Os | | | 19/11 | 340 | 63/37 | 726 |
| stalls | | | 20/9 | 274 | | |
| delay | | | 19/11 | 187 | 296/159 | 912 |
| loss | 27/16 | 204 | 19/9 | 345 | | |
| a tenth of the processor | 33/20 | 370 | 24/12 | 319 | | |
| a pause | | | 20/9 | 214 | 60/25 | 366 |
| a kill | | | | | 78/41 | 144 |

- The times of suspicion are from the log, which is up to 60 ms late. The 340 fell in the nodes' first 30 s. So 300 ms is not shown for three faults.
- On the busy host the cores waited 250 to 930 s for it in each run, against 1 s in two of the quiet runs and 131 s in the storm's. There the first takeover came after 223 ms in the pause, 613 at 100 I/Os, and 848 with delay.
- The first 5 s of another storm, with the deputy on the quiet machine, had 57/41. The disk that all nodes share was reading 470 MB a second.

## The detector on new traces

Its constants stayed. Runs on separate servers showed two gaps. Each now has a test that fails without its fix. Neither fix was timed for this entry.

- On six servers a pause took 830 ms to notice. The likely cause: one partner's long spells set the bar for all. Among four partners or more, the noisiest is now left out.
- On sixteen, with three suspects, a paused node was never suspected. Its partners had spent their votes. With six partners, a silence now takes the vote from a suspect of 5 s or more.

Left: three nodes of sixteen that sicken at the same moment can use up the votes, so that one is not suspected.
