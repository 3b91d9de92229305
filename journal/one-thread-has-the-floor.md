# One thread has the floor

**Problem.** In the first profile of the basic mix, 30% of the CPU went on switching threads and waking them. A node had
a thread for each core, and the runtime wakes one whenever two tasks are ready. Most tasks take less than the wake-up.

**Options.** Operations per core-second, in 4 s closed loops on a quiet machine, before any other tuning. Ranges are of three runs.

| | basic | provider | provider, a second |
|---|---|---|---|
| 32 threads | 776-813 | 1,921-2,013 | 16,100-16,800 |
| 4 threads, with frames gathered into one write | 826-861 | 2,091-2,165 | 19,400-20,300 |
| 4 threads that sleep until a turn, one each 0.6 ms | 893-968 | 2,441-2,704 | 11,000-11,600 |
| the same, each 1.5 ms | 973-1,026 | 2,707-2,780 | 7,300 |
| *Single runs, a few commits later:* | | | |
| 2 threads | 1,116 | 2,782 | 18,600 |
| 1 thread | 1,203 | 3,777 | 15,800 |
| the floor, with a patience of 1.5, 3 or 6 ms | 1,211, 1,075, 1,177 | 3,096, 3,253, 3,392 | 12,600-13,500 |
| the floor at 3 ms, with turns too | 1,147 | 3,440 | 11,700 |

One thread is cheapest, but then a node has one core, and a long search or a flood of handshakes holds up its commits.

**Chosen: the floor** (`node/src/server/floor.rs`). One thread works. The others stand by where the runtime cannot wake
them, and one joins in whenever the first has not run out of work for a while. The turns are in 30c5709.

**The patience** was settled last, at 6,700 operations a second, with everything else in place. Single runs:

| patience | operations per core-second | median, p99 to save |
|---|---|---|
| none | 912 | 20, 82 ms |
| **1 ms** | 1,661 | 17, 56 ms |
| 3 ms | 1,710 | 24, 60 ms |

A commit takes about five hops, and each can cost the patience. On a quieter day 1 ms held 7,000 a second for 7 s, at a p99 of 29 to 41 ms.
The full comparison, with twice the mail and 15 s windows, held only 5,200 to 6,100.

It is now 0.2 ms: [the-healthy-tail.md](the-healthy-tail.md). Then there were only [two threads](two-threads.md), and now [pools](a-node-on-many-cores.md) have replaced the floor.

**Wrong guesses.**

- That the gain lay in batches, and that sleeping would make them larger. Sleeping halved the rate for a quarter less CPU.
  Staying on one thread gained twice as much, with no sleep.
- That the 50 ms limit was set by read-back's bursts. Reading 16 pages at a time in place of 64, halving the page writes
  in flight and doubling the ring each left the p99 within the noise (26 to 37 ms), and cost 4% more CPU. Reading a third
  as much does help (29 against 53 ms in one pair of runs); `read-back.md` says why we don't.

**The price.** Work that is handed in from outside the runtime may wait for the next packet. So disk results come through
a pipe, and a node with fewer than three calls under way lets the runtime do as it likes.
