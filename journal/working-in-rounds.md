# Working in rounds

**Problem.** A node at a server's share took 1.5 to 1.8 cores, against an aim of 0.65. At 1.5 times the share, nodes that share a machine queued for its cores.

## Where the processor went

`perf` on four nodes of `candor-bench fleet`, for 6 s, at fb407777. The machine had other work, and the nodes took 1.54 cores each.

| part | share | the benchmark's own, within that |
|---|--:|---|
| Sending and receiving | 17% | 3.4% wakes the thread that delays packets. Another 5% or so routes them, and hands them to clients on the same machine. A server pays its network card's driver instead |
| Waking and sleeping | 18% | About 3% is for disk threads, which a disk with direct I/O hardly uses |
| Files | 7% | 3.5% is tmpfs zeroing pages in `fallocate`, and 2.2% its copying |
| Other kernel work | 3% | |
| Mail, trees, store and replica | 10% | |
| Runtime, host and links | 9% | |
| Allocating, copying and zeroing | 11% | |
| TLS, with 250 handshakes a second | 6% | |
| Protocol, packing and the rest | 19% | |

So 12 to 17% is the benchmark's own. Nothing was done about that part, and it is no gain. A healthy window has no fault injector.
No function of ours has 0.5%. The allocator's fast path has 2.9%, which suggests cold caches: threads wake 10,000 times a second, and do little each time.

**The limit.** An operation of this mix is about 1.7 calls. Each call is a packet from and to the client, and four frames, two of them for the witness.
Without any waking, and without the benchmark's part, the table leaves about 1.05 cores. Of those, 0.85 are outside the kernel. Warm caches would lower both, but 0.65 needs less code for each call too.

## The options

In *rounds*, a pool's first thread does what is ready, and then sleeps until the round ends, whatever comes. Helpers wait longer before they join in.
A pool does so only while the last 20 ms had 16 tasks, 100 turns and under two cores of work. So a lone client seldom waits for it, and a saturated node does not.

Four nodes and their driver on 16 quiet virtual cores, with 500 users, data in memory and windows of 6 s. The builds took turns. The other 16 cores ran `cores neighbour`. Each cell has every run.

| | cores a node | save: median | p99, ms | open: median | p99 |
|---|--:|--:|--:|--:|--:|
| **At the share:** before | 1.75, 1.54, 1.51 | 16.5, 15.8, 15.6 | 31, 25, 24 | 6.1, 5.9, 5.8 | 14, 13, 13 |
| The small changes below | 1.47, 1.45, 1.43 | 15.3, 15.2, 15.0 | 26, 23, 22 | 5.7, 5.8, 5.7 | 13, 13, 12 |
| Those, and a patience of 1 ms without rounds | 1.40, 1.37, 1.36 | 15.8, 15.8, 15.8 | 27, 26, 24 | 5.9, 6.0, 6.0 | 14, 13, 13 |
| **Those, and rounds of 0.25 ms** | 1.29, 1.30, 1.28 | 17.1, 17.1, 17.1 | 27, 27, 26 | 6.4, 6.5, 6.5 | 13, 14, 16 |
| Those, and rounds of 0.5 ms | 1.16, 1.21, 1.20 | 19.5, 19.4, 19.3 | 30, 30, 29 | 7.5, 7.4, 7.4 | 16, 16, 15 |
| **At 1.5 times:** before | 2.21, 2.23, 2.24 | 19.2, 20.3, 19.2 | 36, 36, 37 | 7.4, 7.7, 7.4 | 19, 19, 20 |
| The small changes | 2.00, 2.12, 2.26 | 16.8, 19.6, 20.1 | 28, 39, 35 | 6.3, 7.8, 7.8 | 14, 20, 18 |
| Patience | 1.84, 1.88, 1.96 | 18.5, 19.4, 20.3 | 30, 30, 33 | 6.8, 7.1, 7.5 | 15, 16, 17 |
| **Rounds of 0.25 ms** | 1.80, 1.84, 1.91 | 18.8, 19.3, 19.5 | 27, 29, 31 | 7.0, 7.2, 7.3 | 15, 15, 16 |
| Rounds of 0.5 ms | 1.64, 1.67, 1.72 | 21.4, 21.4, 21.9 | 32, 31, 33 | 8.1, 8.0, 8.2 | 18, 17, 18 |

**Chosen: 0.25 ms.** It has the best p99 at 1.5 times the share, which is where the target of 50 ms is at risk, and saves a sixth of the processor.

**The price.** At the share a save takes 2 ms longer than with the small changes alone. Its p99 of 26 to 27 ms misses the benchmark's limit of 25 ms for a healthy fleet, which two runs of three had met.
Among four nodes, frames of one round often share a write. Among 150 they seldom will, so a large fleet saves less.

### The small changes

They were measured only together, at 5%.

- A turn's length is the thread's processor time. By the wall clock, a crowded machine made turns look long, and each then woke a helper.
- A known origin without a debt logs in without asking its origin's keeper. That saves a round trip and four frames. A failure is still charged there.
- A row of FETCH without an excerpt makes no future. Copying that had 0.6% of the profile.
- The disk thread that slept last is woken first, and outside the lock. Waiting for that lock had 0.9%. This matters only without io_uring or direct I/O.

## Long turns

A download's turns are long and short by turns, so the mean of the last few sent some long ones to the first thread. Now a task counts as long while its long turns add up to 20 ms, halving every 0.1 s.
The sessions' first thread also has short slices. Six runs of `cores neighbour --seconds 3`, beside the runs above, in ms. These and the fleet's runs had 4 ms in place of 20:

| | beside downloads: median | p99 | beside searches: median | p99 |
|---|--:|--:|--:|--:|
| Before | 1.0 to 1.4 | 6.4 to 10.9 | 0.7 to 1.0 | 3.5 to 6.4 |
| Long tasks stay long | 0.9 to 1.9 | 5.4 to 7.3 | 0.6 to 0.8 | 3.0 to 7.2 |
| Short slices | 1.0 to 1.5 | 6.0 to 8.0 | 0.8 to 1.0 | 3.4 to 4.3 |
| **Both** | 0.9 to 1.3 | 5.9 to 7.3 | 0.6 to 0.8 | 2.0 to 5.5 |
| Both, with long turns from 0.2 ms | 0.8 to 1.1 | 4.8 to 8.0 | 0.6 to 0.7 | 2.1 to 3.0 |

Alone, the median was 0.5 to 0.7 ms, and the p99 anything from 1.4 to 9.8, so the ratios rank nothing. The last row was not tried in a fleet, where it would wake more helpers.

With 4 ms, one sender of ordinary mail counted as long too. A delivery then took 61 to 63 context switches against 50 to 53, and with 20 ms it takes 49 to 50. The fleet's runs above were not repeated with 20 ms.

**Wrong guesses.** That long turns on the first thread made the tail beside downloads: without them it is nearly the same.
That rounds would pay for their wait with larger batches: at 1 ms, on a busy machine, they doubled the median.

**Not built.** Handshakes in a pool with rounds, for about 2%. Preferring AES-128 with SHA-256, for about 1%, which would overrule clients' choice. Profile-guided builds.

## The aims

| | 0.4.0 | now | aim | in the way |
|---|--:|--:|--:|---|
| Cores at a server's share | 1.3 | **1.28 to 1.30**, from 1.51 to 1.75 | 0.65 | The flat profile above. The 1.3 of 0.4.0 was measured in another setting |
| Opens on 8 cores, over those on 2 | 1.2 | **2.7**, in one run | 3 | 128 clients keep only 5.8 cores busy. [Before](a-node-on-many-cores.md) it was 2.6 to 3.4 |
| A neighbour's p99 beside downloads, over alone | 18 | **1.9 to 4.5**, or 6 to 7 ms. One later run had 2.7, or 4.4 ms | 2 | Not found. The first threads are a quarter busy. The greedy clients share the neighbours' process, and spend a fifth of their time on page faults and `munmap` |
| Beside searches | | 1.0 to 1.7 in five runs, and **2.9** in one | 2 | |
| System calls for a delivery | 226 | **131 to 134** | 120 | Counted on an overloaded machine, where the build before had 122 to 123. On a quiet one that had 90 to 95. Reading the thread's clock adds about ten |
| For an open | 37 | **31 to 37** | 25 | The same: 27 to 36 before, and 20 to 31 on a quiet machine |
| Saturated: work per core, over Dovecot's | 2.2 | **2.9** | 5 | One run of `mix provider --users 3000 --data-mib 150 --seconds 5`, on a noisy host: 2,714 against 923. That is the flat profile again, for three copies. Another, on an overloaded machine with a less optimised build and no rounds, gave 1.3 |
| Saturated: operations a second, over Dovecot's | 0.8 | **1.1** | 2 | 18,171 against 15,996, and 0.7 in that other run. Three copies share one disk, whose limit was not measured |
| Commands that take over twice Dovecot's time | several | [None of the three that were over it](slowest-commands.md) | none | The other cases of `wide` were not run again |
