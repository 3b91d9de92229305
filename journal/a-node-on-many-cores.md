# A node on many cores

**Problem.** A node ran everything on [two threads](two-threads.md), of which its ordinary load took 1.3 to 1.5. So [it collapsed](where-the-time-goes.md) at 1.5 times that load while cores were idle.
Eight cores opened no more mail than two, and clients' work had the same priority as commits. More threads had done less, because any thread locked any copy, and the runtime woke one whenever two tasks were ready.

## The designs

| design | commit |
|---|---|
| **Two threads** with [the floor](one-thread-has-the-floor.md), as it was | |
| **Reserved:** two threads for links and copies, and a runtime with the floor for sessions. A caller locks the copy | "Reserve two threads for links and copies" |
| **Owners:** each copy belongs to one fixed thread, which takes calls in batches. Links and sessions run in pools | "Run a node on pools that grow only while they are behind", with `X_OWNERS` |
| **Pools:** each copy belongs to one task, which takes calls in batches, on whichever thread of its pool is free | The same commit |

A pool is one thread with the sockets and timers, and a queue of its own over `async-task`. Each task has an estimate of its next turn, from its last few. A helper is woken when the ready short turns
have waited 0.3 ms or add up to that, and for each turn of over 0.4 ms. Nothing polls the clock, as the floor's second thread did.

No design is free of the copy's lock. Reports, orders and ticks still take it, from about 60 places. In the last two designs no call, frame or disk result waits for it.

## Their numbers

Release builds on 32 quiet virtual cores, taking turns, with every answer checked. `fleet` and `cliff` ran on 16 cores while `cores` ran on the other 16. Data was in memory, except for the counts.
Each cell has every run. The host was noisy in some: a p99 of the fleet varied threefold between like runs, so it ranks nothing.

| | two threads | reserved | owners: 3, 3 and 1 of them | **pools** |
|---|--:|--:|--:|--:|
| `cores opens`: thousands a second on 2 cores | 12.4, 12.1, 11.4 | 7.1, 8.4, 7.9 | 8.9, 9.4, 10.5 | 10.8, 12.0, 10.4 |
| On 8 cores | 12.8, 11.9, 14.2 | 23.6, 24.8, 25.3 | 25.8, 31.8, 20.8 | **34.0, 36.0, 35.5** |
| `cores neighbour`, 8 cores: p99 alone, ms | 1.3, 1.2, 1.4 | 1.7, 1.3, 1.7 | 1.5, 1.6, 1.5 | 1.5, 1.4, 1.4 |
| Beside eight downloads: median | 5.8, 6.4, 5.5 | 1.4, 1.4, 1.6 | 1.9, 2.2, 2.5 | 1.8, 1.4, 1.4 |
| p99 | 17, 17, 15 | 11, 9.5, 9.9 | 9.8, 11, 9.7 | 8.6, 9.4, 9.6 |
| Downloads of 16 MiB in those 3 s | 302, 273, 311 | 352, 371, 357 | 460, 436, 468 | 431, 375, 369 |
| Beside eight searches: p99 | 3.8, 4.1, 3.7 | 3.6, 4.3, 5.2 | 14, 4.5, 4.0 | 4.0, 3.9, 3.7 |
| Searches in those 3 s | 393, 337, 387 | 437, 452, 448 | 296, 282, 348 | 271, 262, 276 |
| `fleet`, 4 nodes at a server's share: cores a node | **1.52, 1.43, 1.46** | 1.93, 1.85, 1.90 | 1.82, 1.77, 1.76 | 1.64, 1.56, 1.57 |
| p99 to save, ms | 33, 26, 26 | 35, 46, 44 | 72, 40, 41 | 35, 25, 24 |
| p99 to open | 17, 14, 16 | 18, 25, 22 | 40, 19, 21 | 18, 14, 13 |
| `cores counts`: system calls for a delivery | 118, 119, 125 | 137, 132, 141 | 126, 123, 120 | **95, 91, 90** |
| Context switches | 50, 50, 50 | 61, 59, 63 | 61, 61, 60 | **40, 40, 38** |
| System calls for an open | 24, 22, 24 | 33, 37, 36 | 32, 29, 28 | 31, 20, 22 |
| Context switches | 9.7, 9.4, 9.8 | 16, 16, 16 | 14, 13, 13 | 12, 8.9, 9.8 |
| `cliff starved-node`: others' p99 without its clients, ms | 700, 960, 1,170 | 1,000, 1,140, 1,230 | 380, 550, 660 | **260, 360, 410** |
| With its clients | 1,930, 2,070, 1,660 | 1,130, 950, 1,370 | 2,520, 2,070, 2,200 | 1,680, 1,360, 1,280 |

The counts are for one database and one client. The earlier 226 and 37 were for 128 databases on eight nodes, so they do not compare.

**Chosen: pools.** A fixed owner costs a wake-up for each frame, since a link carries all databases and so cannot live on the owner's thread. A task gets the same batches, and stays on the link's thread until that is behind.

**The price.** An answer for a session crosses from one pool to another, and so does its call. That is 8% more processor time at a server's share, and up to 13% fewer opens on two cores.

### Each part by itself

Single runs, against the last column.

| pools, but | opens on 2 and 8 cores | neighbour's p99 beside downloads | fleet: cores | a delivery: calls, switches |
|---|--:|--:|--:|--:|
| Callers lock the copy, without an inbox (a noisy run) | 6.0, 22.8 | 14 | 1.66 | 98, 40 |
| A patience of 1 ms, and long turns from 1 ms | 11.6, 25.2 | 11 | 1.43 | 88, 38 |
| Both 0.15 ms | 12.5, 33.8 | 8.3 | 1.68 | 102, 43 |
| No niceness | 12.1, 30.0 | 9.0 | 1.65 | 95, 40 |

Without niceness the starved node's case had a p99 of 2,270 ms. With 5 and 12 in place of 2 and 5 that run did not end in its 22 s, and neither did the one without an inbox.

## Short slices

Niceness did little for the starved node, and its control was as bad as its case. Each commit wakes three or four threads there, and each waited for eight busy loops to use up their slices.
From Linux 6.12 any thread may ask for a shorter slice, which gives it an earlier deadline and no more time. The pools at full priority now ask for 0.1 ms, and the disks' threads inherit that.

A second series, on the same kind of machine, at a quieter hour. Its `cores neighbour` has the greedy clients on threads of their own. *Patient* means a patience of 1 ms for the first helper, 0.2 ms for others, and long turns from 0.6 ms.
*With a history* a task also counts as long if two of its last 16 turns took 0.4 ms.

| | pools | **with short slices** | patient | patient, with a history | and short slices |
|---|--:|--:|--:|--:|--:|
| Starved node: others' median, p99 without its clients, ms | 84, 1,020 | **7.2, 37** | | | 6.2, 32 |
| With its clients | 109, 715 | **14, 237** | | | 13, 186 |
| Opens on 8 cores over those on 2 | 3.2, 3.1 | 2.6 | 2.9, 2.3, 2.5 | 2.6, 2.4 | 2.6 |
| Thousands a second on 8 | 35.0, 33.4 | 33.3 | 28.5, 28.1, 28.3 | 29.2, 28.4 | 30.3 |
| Neighbour's p99 beside downloads, over alone | 5.6, 4.2 | 4.8 | 6.1, 5.2, 5.7 | 5.2, 4.6 | 3.0 |
| Beside searches | 2.8, 2.5 | 2.6 | 3.2, 3.0, 2.6 | 2.0, 2.4 | 1.5 |
| Fleet: cores a node | 1.56, 1.50 | 1.53 | 1.44, 1.43, 1.39 | 1.40, 1.47 | 1.46 |
| p99 to save, ms | 29, 23 | 24 | 28, 26, 25 | 27, 26 | 25 |

Short slices were measured once alone and once with the others, with data in memory. The ring's thread has them too, which was not measured. The ratio of 2.6 came from a good run on two cores, 12.7 thousand.
Patience saves 7% of the processor, and costs a sixth of the opens and about 1 ms of the median save, so it was left out. The history was not measured without it, and is worth that run.

## What stands in the way

| aim | two threads | now | in the way |
|---|--:|--:|---|
| Opens on 8 cores, 3 times those on 2 | 1.0 to 1.2 | 2.6 to 3.4 | 3.0 or more in five runs of six. 128 clients keep only 6.5 cores busy |
| A neighbour's p99, twice that alone | Downloads 11 to 14, searches 2.7 to 3.4 | 4.2 to 7.1, and 2.5 to 2.8 | Not found. Three or four cores of eight are busy. The likely cause: a download's turns are long and short in turn, so some long ones land on the first thread. The history halved the median |
| A starved node's clients at most double others' p99 | 1.4 to 2.8, of 700 to 1,170 ms | 6.4, of 37 ms | Its clients' calls still cross its links, on the threads that commits need. Only turning them away can end that |
| 0.65 cores at a server's share | 1.43 to 1.52 | 1.50 to 1.64 | See the profile |
| 120 system calls for a delivery, 25 for an open | 118 to 125, 22 to 24 | 90 to 95, 20 to 31 | Met for one database, but for one noisy run. Not counted for 128 |
| An idle save in 10 ms, 3 ms apart | 14.2 to 14.3 | 14.4 to 15.1 | Not examined. These are different series, and the second had RCPT hidden. The timers' granularity was not checked |

A node at its share, by `perf`, over 4 s of one run. Its copies' pool took 52%, its sessions' 34%, handshakes 8% and disk threads 5%. The groups are by names of functions, and add up to 106% through rounding.

| sleeping and waking | other kernel work, mostly TCP | runtime | TLS | mail | store | copying | allocator | host | protocol | packing | the rest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 23% | 25% | 8% | 7% | 7% | 6% | 5% | 5% | 4% | 4% | 3% | 11% |

The kernel alone takes 0.7 cores, which is more than the aim. It includes the benchmark's own routing of packets, which runs in the sender's system calls. No function of ours has 0.5%.
So the aim needs fewer packets and wake-ups for each operation, by gathering frames for a while, and that costs waiting.

A command that follows news made seven system calls to learn whether its client had that news, and now makes one. Its gain was not measured by itself.

**The idle p99 to open** had seemed to rise from 11 to 18 ms in 0.4.0 to 16 to 22. Run side by side, 0.4.0 had 18.1, 13.2 and 12.5, and this build 14.1, 13.5 and 13.5. So no rise shows.
That p99 is about the eleventh worst of 1,150 opens, and the slowest few are large messages, or small ones at about 23 ms, which is what a login takes. The median is 0.3 ms longer, in all three pairs.

**Wrong guesses.** That the owning thread was the design to beat. That niceness would protect commits. That a delivery's 54 `statx` were its own: each copy is looked at four times a second whatever the load, which was probably most of them.

**Not built.** Writing a call to its link on the session's thread would save a wake-up. But a thread of low priority would then hold the link's TLS state, which commits' threads also need.
