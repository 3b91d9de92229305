# Two threads, not eight

**Problem.** Commit 6b535838 did 21 to 24% fewer operations per core-second than release 0.2.0. Three causes were suspected: joining in sooner, packing tails, and events.

**Method.** An experimental build (f5f3600f) had a switch for each option. These are single runs on 32 quiet cores with one ext4 disk, of
`candor-bench mix MIX --seconds 6 --data-mib 300` and of the second window of `candor-bench fleet --faults healthy,healthy --seconds 8`.

| Option | basic: per core-second; a second | drain: the same | drain: I/Os each | Fleet: p99 to save, to open, ms | Fleet: cores a node |
|---|---|---|--:|---|--:|
| As it was: eight threads, joining in after 0.2 ms | 1,124; 7,629 | 425; 2,079 | 12.9 | 25.7, 14.1 | 1.45 |
| Joining in after 1 ms, as in 0.2.0 | 1,398; 6,031 | 516; 1,970 | 13.0 | 33.0, 18.8 | 1.22 |
| Counting the 0.2 ms from when the holder woke | 1,195; 7,025 | 444; 1,870 | 13.4 | 28.0, 15.5 | 1.51 |
| No packing, and tails beside their bodies | 1,314; 8,241 | 573; 2,637 | 6.7 | | |
| **Two threads** | 1,677; 8,746 | 567; 2,264 | 12.7 | 24.4, 12.6 | 1.42 |

So joining in sooner had cost about a fifth. Packing costs a seventh of the basic mix and a quarter of the drain. Events had no switch.

**Chosen: two threads.** By itself that gains 49% in the basic mix and 33% in the drain, and the healthy p99 is no longer.
Two pairs of runs of the basic mix on a busy machine gained 58% and 7%. At the fleet's load it saves almost no processor time.
The likely reason: on a saturated node the holder seldom runs out of work, so one thread after another joins in, and they wake each other again.

**The price.** Sessions, links and copies have two cores between them. Two long turns at once hold up all other work of the node.

Long searches run there too, and still had turns for a quarter of the cores. They now have one for each thread. These are runs of 4 s on an overloaded machine, while eight accounts search bodies:

| | Searches done | A neighbour's median delivery, ms (2 to 3 without them) |
|---|--:|--:|
| Eight threads, eight turns | 121 | 7.4 |
| Two threads, eight turns | 39, 32 | 10.4, 10.4 |
| **Two threads, two turns** | 40, 35 | 5.1, 5.1 |

Two accounts that sorted 131,072 messages, or saved and fetched one of 600,000 parts, kept no delivery waiting over 20 ms. No active moved.

**Wrong guess.** That threads joined in mostly because a sleeping holder looked like a busy one. That is the third row.

**Not built.**
- Packing only mail that has stayed for some minutes. For mail that is kept, that would only move the cost out of the benchmark's window.
- Further threads in reserve, for when both are held up for some milliseconds.

**Left.** Twice the operations of 0.2.0 would be about 3,000 per core-second in the basic mix, and **that is missed**. A profile of eight threads on a busy machine is flat:
the kernel 29%, zstd 9%, the allocator 9% (its largest part is cache misses on free lists), the runtime 5%, copying 5%, and no crate of ours over 6%.
Waiting for 256 due pages before writing, not 32, showed no gain beyond the noise.
