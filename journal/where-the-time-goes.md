# Where the time goes

## The last measurements of 0.5.0

**With cores of their own and data in memory, six nodes hold 50 ms through every fault and the loss of a site. On one shared disk they do not, and a core does no more than in 0.4.0.**
[performance.md](../docs/reference/performance.md) has the commands and each run. This is one machine, so there are no phases: [the full size](the-full-size.md) has separate ones.
The sections after this one are older.

### The table

This is `candor-bench fleet --cores 4` without a fault, and `scripts/time-table` over 5 s of it. The limit is two round trips for a save, 6 ms, and one for an open, 3 ms.
A typical save at the share takes 2.1 times its limit, and an open 2.2 times.

| | 0.4.0 at the share | 02c2199e at the share | at 1.5 times | a site is lost | e481f197 at the share, on one disk |
|---|--:|--:|--:|--:|--:|
| Save: typical, ms | 22, 20, 27 | 12.9, 13.0, 12.6 | 16, 15 | 13.8, 13.3, 13.3 | 27, 136, 314 |
| Slowest 1% | 49, 28, 50 | 33, 25, 24 | 30, 28 | 26, 25, 26 from 3 s on | 861, 1,728, 1,780 |
| Open: typical | 6.3, 5.9, 8.6 | 6.7, 6.7, 6.6 | 8.3, 7.7 | 7.3, 7.0, 7.1 | 9.0, 11, 12 |
| Slowest 1% | 27, 17, 29 | 24, 16, 17 | 20, 18 | 15, 14, 16 from 3 s on | 94, 997, 76 |
| The median node, of 4 cores: computing | 0.84, 0.82, 0.90 | 0.79, 0.83, 0.85 | 1.20, 1.20 | 1.17, 1.15, 1.13 | 0.97, 0.97, 0.88 |
| In the kernel | 0.83, 0.65, 0.73 | 0.75, 0.54, 0.53 | 0.73, 0.69 | 0.73, 0.67, 0.70 | 0.68, 0.69, 0.59 |
| Threads ready, without a core | 0.45, 0.32, 0.21 | 0.42, 0.25, 0.24 | 0.47, 0.42 | 0.51, 0.47, 0.49 | 0.40, 0.48, 0.37 |
| MB sent a second | 43, 40, 43 | 41, 38, 36 | 60, 61 | 68, 69, 66 | 42, 46, 45 |
| Requests under way at the disk | | | | | 119, 148, 205 |

Of a save's 13 ms, 6 are the wire, 4 more are there on an idle fleet too, and load adds 3. The busiest node computes up to a tenth more than the median one.
The last requests are those in a fault's first moments, at up to 276 ms, and those of a lost site, at up to 1.9 s. On the one disk they wait for that disk.

### Against earlier builds

The builds took turns under one driver. The new one is e481f197, or c1b8ebd9 in the rows marked †. The first version has no scrubber and no read-back, so it checks less.

| | 1d81ed6, the first version | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|
| basic: operations per core-second | 1,120, 1,038, 1,021 | 1,327, 1,128, 1,213 | 1,174, 1,090, 1,147 |
| A second | 7,152, 7,289, 6,916 | 6,982, 5,548, 5,941 | 7,016, 6,003, 6,178 |
| provider: per core-second | 2,611, 2,540, 2,343 | 3,298, 2,895, 3,126 | 3,149, 3,124, 2,944 |
| A second | 20,888, 20,287, 16,669 | 17,580, 15,559, 16,735 | 19,611, 19,381, 18,536 |
| Syncs for a delivery | | 8.9, 9.1, 8.6 | 5.5, 5.4, 5.5 |
| Its kB | | 532, 468, 503 | 529, 493, 605 |
| An idle save, ms | | 17.5, 17.7, 17.6 | 10.2, 10.1, 10.0 |
| p99 to save over nine faults: a quiet host † | | 36 to 93 | 25 to 27 |
| The cores waited over 1,200 s for the host † | | 186 to 8,900 | 35 to 68 |
| They waited 427 s † | | 42 to 103 | The run was cut short by our limit on time |
| 1.5 times the share: healthy, paused, killed † | | 50, 67, 128 | 27, 24, 36 |
| One disk, no fault | | 71, 92, 3,890 | **861, 1,728, 1,780** |
| One disk, one node killed | | 4,856, 5,769, 6,618 | 124, 196, 121 |

- **On one disk without a fault, 0.5.0 was far worse than 0.4.0 in two pairs of three.** The disk finished 22,000 requests a second there, against 36,000. The cause was not traced.
- The basic mix lost 3 to 12% per core in each pair, though the ranges overlap.
- With a tenth of the processor, clients retried 15,000 to 18,000 times, against about 4,000 at c1b8ebd9 and none in 0.4.0's two calmer runs. The guess is that the starved node turns its own clients away.
- The runs of 02c2199e had no 0.4.0 between them. At 1.5 times the share there are two, and a third of c1b8ebd9 had 24 to 36 ms to save and 14 to 28 to open.

### Every aim

| aim | figure | | what stands in the way |
|---|---|---|---|
| A delivery: 2 round trips, and 1 sync in series | [2 round trips](hiding-rcpt.md) | Not counted again | |
| 3.5 syncs in all | 5.5 | Missed | Logs take 1.1, twins 2.1 and `stand-in/` 1.25. [Dropping a twin costs protection](one-sync-on-each-disk.md#why-the-twin-stays) |
| 490 kB written | 493 to 605 | Missed | Twins and `stand-in/` write as much as the three logs. All bytes are 3.3 times the logs', as in 0.4.0 |
| An idle save in 10 ms | 10.0 to 10.2 | Missed narrowly | 6 ms are the wire. The driver's lateness counts too, and is 2 ms at p99 |
| p99 to save at the share: 20 ms | 24 to 33 | Missed | The idle fleet's is already 21 to 26 |
| 25 ms with a passive paused, killed or slow | 25 to 38, over all databases | Missed | The same. Passives were not timed apart |
| Opens on 8 cores: 3 times those on 2 | 2.7, 2.6, 2.6 | Missed | 128 clients keep only 5.8 cores busy |
| A neighbour's p99: twice that alone | Downloads 2.9, 3.1, 2.9. Searches 2.1, 2.1, 2.3 | Missed | Not found. Under 3 of the 8 cores are busy |
| 0.65 cores at the share | 1.4 to 1.5 | Missed | The kernel alone takes 0.53 to 0.75 |
| 120 system calls for a delivery, and 25 for an open | 129, 128, 128, and 24.6, 24.7, 28.1 | Missed, and met twice | A delivery had [90 to 95](a-node-on-many-cores.md) earlier. The rise was not traced |
| 5 times Dovecot's work per core | 2.6 to 2.7 | Missed | Three copies, and [a flat profile](a-node-on-many-cores.md#what-stands-in-the-way) |
| Twice its operations a second | 0.83 to 0.90 | Missed | Three copies write 700 MB a second to one disk. That disk's limit was not measured |
| No long command over twice its time | 0, 6 and 1 cases | Missed | 100 messages in one APPEND take 1.5 to 2.5 times as long |
| 50 ms for every fault, at the share and 1.5 times that | At most 37 to save and 24 to open | Met in memory | Missed on one shared disk, and on a busy host |
| The same on three nodes whose clients use two | 19 ms with a kill and 13 with lies, over the whole window | Met, in one run of two faults | |
| Waiting databases: 90% of the mail | 118%, 101% | Met | In the first seconds only 6 to 7% was saved |
| Many databases: twice the p99 | 0.9, once | Met | |
| A newsletter: twice | 2.3, 2.4 | Missed | 27 ms against 11. Not traced |
| A starved node: twice | 3.1, 3.2 | Missed | 110 ms against 36. Its own clients still got 1,000 operations a second through |
| A storm: 1.5 times, lag of 100 ms, affected reads in 250 ms, 3 bytes read for each lost | 16 and 20 times, 153 ms, 257 ms and 7.6, once | Missed | Repair reads too much from disks that do 2,000 I/Os a second. We did not keep that run's checks of its answers, and a second was cut short |
| Past capacity: 90% of it, at 250 ms | 88%, once | Missed | Not traced. We did not keep its p99. Under `many-databases` it was 153 to 170 ms |
| A reconnecting crowd delays others 4 times at most | 2.7, once | Met | |
| A sick active is replaced in 150 ms | The longest waits were 68 to 258 ms at the share | Not timed itself | A slow or stalling disk takes longest, at 220 ms or more |
| Under 5 needless switchovers a minute on 150 servers, the bound on memory, a tenfold storm | | Not measured here | |
| A lost site: back in 3 s, and 50 ms from then on | 1.4 to 1.9 s, and 26 ms. At c1b8ebd9, 2.5 s | Met on one machine | [Missed on 150](the-full-size.md) |

## With cores of their own

**At 1.5 times the share, with data in memory, the p99 to save on a sick server's databases was 24 to 49 ms, and to open 14 to 35.** This section is later than the next one.
That one's miss came from shared cores: after a kill the same build had 52 ms with eight nodes on all cores, and 34 with six on four each.

    candor-bench fleet --cores 4 --rate 2655 --dir /dev/shm --seconds 6

Five nodes had four cores each, and the driver seven. A repair storm of another cluster ran on the last five for part of the time, and the machine waited 131 s for its host in eight minutes.
The driver began 99% of its operations within 4 ms. A node used 1.8 to 2.5 cores. Each cell has two runs, in ms to save / to open. A window has only 4 s of its fault.

| fault | affected databases, from 0.5 s on | all | longest |
|---|--:|--:|--:|
| None | | 38 / 28, 26 / 23 | 99, 50 |
| 100 I/Os a second | 49 / 35, 29 / 16 | **71** / 42, 32 / 17 | 266, 229 |
| Stalls | 32 / 20, 25 / 16 | 46 / 25, 36 / 17 | 294, 269 |
| Delay | 36 / 22, 24 / 14 | 46 / 42, 26 / 15 | 229, 147 |
| Packet loss | 29 / 17, 26 / 15 | 32 / 19, 27 / 15 | 126, 104 |
| A tenth of the processor | 28 / 16, 24 / 14 | 30 / 19, 28 / 16 | 218, 166 |
| Paused | 24 / 14, 25 / 14 | 29 / 16, 27 / 16 | 213, 151 |
| Killed | 27 / 15, 29 / 17 | 29 / 16, 46 / 30 | 209, 200 |
| A storm, once | 26 / 15 | 26 / 16 | 72 |

**Not shown.** Our limit of 175 s ended both runs early: the first after its storm, and the second after its kill. So there is no figure for a lying disk, no third run, and no final reading back.
We did not see whether they were slow or stuck. The share itself, `disks`, and real disks were not run.

Six nodes with nothing beside them, in two runs without a fault, had 28 / 18 and 25 / 15. [Their kills and a site's loss](letting-clients-in.md) are apart. The first thread of `copies` is the busiest, at 0.85 cores.

**Three nodes whose clients use two,** with 48 databases, at no distance, on 11 shared cores: `peak --without-clients 2 --users 6000 --data-mib 500 --seconds 12`, in memory, one run each.
The p99 to save and open was 23 ms without a fault, 18 with node 2 killed, and 16 with its disk lying. Those are of the whole window. The killed node's databases were back after 0.3 s.

## Release 0.5.0, on one machine

**At a server's share, with data in memory, the p99 to save is about 25 ms, with one sick server too. It misses 50 ms when a site is lost, at 1.5 times the share, and on one shared disk.**
The last of these, and opens after a kill at 1.5 times the share, are much worse than before.

These are **8 nodes as processes on one machine**, not 150 servers: 32 virtual cores that ran nothing else, with the driver among them. The nodes are 3 ms apart, and the clients at no distance.
*Before* is 7e042158, which has the three-disk rule. *Now* is 40a8e9b5 in the first series. It is bc5ac4f5 in the second, marked †, which had another machine of the same kind.
Release builds took turns, three runs each, under the newer driver. Each cell has every run, in order. No answer was wrong, and every operation succeeded in the end, some after retries.

    candor-bench fleet --nodes 8 --dir /dev/shm --seconds 10 --faults healthy,iops,pause,kill

**The limit** is 6 ms for a save: a round trip to the active, and one from there to a passive. It is 3 ms for an open. Today's design takes three round trips for a save, or 9 ms.
So a typical save at the share takes 2.7 times the limit, and an open 2.1 times.

### Single requests, in ms

With a fault, the p99 is of the sick server's databases, from 0.5 s after the fault began. The median is of all databases. The sick server's own clients are left out.
A window has about 8,000 saves, of which some 800 count for such a p99. The idle one has under 400.

| case | build | save: typical | slowest 1% | open: typical | slowest 1% | longest of any kind |
|---|---|--:|--:|--:|--:|--:|
| 100 operations a second, 400 users | before | 13.1, 13.5, 13.4 | 27, 23, 21 | 5.2, 5.3, 5.2 | 14, 12, 11 | 31, 27, 34 |
| | now | 14.3, 13.9, 13.9 | 29, 24, 25 | 5.5, 5.4, 5.4 | 13, 12, 12 | 33, 34, 34 |
| Its share, 1,770 | before | 17.8, 17.9, 17.5 | 38, 29, 30 | 6.6, 6.8, 6.6 | 23, 19, 20 | 97, 68, 63 |
| | now | 16.4, 16.8, 16.4 | **25, 26, 25** | 6.3, 6.4, 6.3 | **16, 20, 15** | 64, 67, 57 |
| One disk does 100 I/Os a second | before | 20, 18, 18 | 46, 29, 30 | 7.3, 7.0, 6.6 | 24, 15, 15 | 308, 256, 258 |
| | now | 17, 18, 17 | 28, 26, 25 | 6.6, 6.8, 6.5 | 14, 14, 12 | 253, 280, 252 |
| One server is paused | before | 18, 17, 17 | 63, 25, 26 | 6.8, 6.3, 6.3 | 33, 13, 12 | 347, 305, 309 |
| | now | 17, 16, 16 | **127**, 24, 24 | 6.4, 6.3, 6.3 | **97**, 13, 12 | 293, 333, 301 |
| One server is killed | before | 19, 18, 18 | 70, 28, 29 | 7.2, 6.6, 6.9 | 22, 14, 15 | 234, 150, 228 |
| | now | **2,900**, 17, 17 | **3,700**, 25, 24 | **2,900**, 6.5, 6.5 | **3,700**, 13, 13 | **9,400**, 177, 232 |
| 1.5 times the share | before | 24, 25, 23 | 54, 43, 40 | 9.1, 9.8, 8.9 | 34, 23, 22 | 169, 104, 85 |
| | now | **980, 980, 320** | 1,400, 1,300, 420 | 950, 970, 300 | 1,400, 1,200, 400 | 1,800, 1,600, 710 |
| That, and one is killed | before | 31, 28, 28 | 190, 170, 310 | 12, 11, 11 | 170, 140, 370 | 1,900, 1,900, 2,000 |
| | now | 810, 710, 340 | 1,200, 850, 440 | 780, 670, 320 | 1,100, 820, 410 | 1,700, 1,600, 670 |
| 1.5 times, with the driver at nice -15 † | before | 42, 33, 34 | 122, 69, 78 | 16, 13, 13 | 73, 41, 44 | 294, 175, 187 |
| | now | 58, 35, 44 | 135, 69, 95 | 25, 14, 18 | 123, 45, 63 | 535, 188, 269 |
| That, and one is killed † | before | 68, 37, 42 | 1,100, 570, 390 | 30, 15, 17 | 1,500, 1,100, 550 | 3,000, 2,200, 2,700 |
| | now | 42, 30, 30 | 126, 72, 74 | 19, 12, 13 | **2,500, 79, 2,100** | **9,000, 8,500, 8,400** |
| Its share, all eight on one real disk † | before | 35, 580, 26 | 175, 4,100, 69 | 10, 8.0, 7.4 | 38, 65, 26 | 476, 5,800, 157 |
| | now | **6,600, 3,900, 7,600** | 11,000, 5,900, 13,000 | 9.5, 13, 8.1 | 64, 230, 78 | 12,000, 7,300, 13,000 |

### The loss of a site †

`fleet --nodes 9 --faults site --seconds 20`, at the full share, in memory, with the driver at nice -15. The six nodes that are left take all clients. The older build has no sites.

| | each run | aim |
|---|--:|--:|
| Until all that began in the first 0.5 s was served, s | 5.0, 5.3, 4.8 | 3 |
| From 3 s on: p99 to save | 48, 45, 39 | 50 |
| To open | **470, 1,700, 100** | 50 |
| As the site returns: p99 to save | 450, 520, 430 | 50 |
| To open | 4,200, 3,900, 950 | 50 |
| Retries | 27,000, 18,000, 730 | |

### What a node did

By `scripts/time-table`, over 7 s, for the median node. A node has no cores of its own here.

| | build | cores computing | in the kernel | threads ready, without a core | idle cores of 32 |
|---|---|--:|--:|--:|--:|
| Its share | before | 0.92, 0.92, 0.98 | 0.83, 0.63, 0.69 | 0.25, 0.22, 0.19 | 11, 13, 11 |
| | now | 0.98, 1.00, 0.95 | 0.83, 0.80, 0.78 | 0.40, 0.46, 0.42 | 10, 10, 11 |
| 1.5 times | before | 1.24, 1.26, 1.24 | 0.83, 0.77, 0.76 | 0.32, 0.35, 0.31 | 7.2, 7.9, 7.9 |
| | now | 1.28, 1.34, 1.40 | 0.89, 0.94, 0.97 | 1.6, 1.7, 1.9 | 7.7, 6.5, 5.4 |
| With the driver at nice -15 † | before | 1.17, 1.21, 1.22 | 1.00, 0.75, 0.82 | 1.1, 0.85, 0.87 | 6.5, 7.9, 7.2 |
| | now | 1.26, 1.28, 1.26 | 0.98, 0.95, 0.98 | 13, 7.4, 9.4 | 5.3, 5.5, 5.3 |
| A site is lost † | now | 1.74, 1.66, 1.72 | 1.02, 1.02, 1.04 | 6.5, 5.3, 5.5 | 7.3, 8.1, 7.4 |

At its share a node sends 41 MB a second, and sent 37 to 39. The busiest node computes up to 12% more than the median one.
So at the share a save mostly waits for the wire: 9 of its 16.4 ms are round trips, 5 more are there on an idle fleet too, and load adds 2.5.

### Syncs for a delivery †

The count of [a file outside the copies](a-file-outside-the-copies.md#what-it-costs), on a quiet machine and its disk, with `--rate 20 --seconds 20 --data-mib 16` and fresh seeds.

| over all nodes | before | now |
|---|--:|--:|
| Syncs of log and twin | 3.2, 3.1, 3.2 | 3.2, 3.3, 3.3 |
| Other syncs | 1.2, 1.2, 1.1 | 3.5, 3.2, 3.7 |
| All, with pages | 4.6, 4.4, 4.4 | **6.8, 6.6, 7.1** |
| kB written | 491, 368, 438 | 617, 793, 850 |
| The same, over the kB of the three logs, since the seeds' messages differ | 2.6, 2.7, 2.6 | 3.5, 3.3, 3.4 |

The design adds one sync, and the count rose by 2.4. The rest was not traced. The older build's bytes miss whatever it sent to stand-ins.

### The cliffs †

`candor-bench cliff`, in memory, with one run each of the new build. The waiting databases had `--seconds 6`.

| case | over its control | aim | |
|---|--:|--:|---|
| Waiting databases: mail saved | 0.73 | 0.9 or more | **Missed.** 2,728 a second against 3,746, and 207 in the first 4 s |
| A starved node: others' p99 | 3.5 | 2 | **Missed.** 111 ms against 32 |
| A newsletter: others' p99 | 2.1 | 2 | **Missed.** 32 ms against 15 |
| Many databases: p99 | 1.1 | 2 | 161 ms against 146 |
| Reconnecting clients: others' p99 | 2.4 | 4 | 29 ms against 12 |
| Large commands: others' p99 | 1.4 to 3.9 | 5 | 13 to 37 ms against 9 |

### Why the last were last

| where | why |
|---|---|
| The new build's first run, in its pause and kill | The machine's cores waited 224 s for their host during that run, against 2 to 6 s in the five others. Nothing says when, so a fault of Candor's is not ruled out |
| 1.5 times the share | Mostly the driver, which lost the cores to the nodes' new threads. In three more runs † 10 of its threads were ready without a core, and saves and opens waited alike, 0.8 to 1.5 s. With priority it began all its operations, and the nodes' threads queued in its place. Neither setting shows a server that has its own cores, and neither shows a gain |
| One real disk | It was always busy, with 150 to 163 requests under way, against 55 to 133 before. It finished 9,000 to 14,000 a second, against 16,000 to 29,000. The further syncs are the likely cause. Eight servers' load on one disk says little about a disk for each, but the margin has shrunk |
| Opens, after a site's loss or a kill at 1.5 times | Not found. Saves stayed far quicker, so the guess is the pacing of new IMAP connections: it can fall to 200 a second, and this mix has 250 logins a second at the share and 370 in these cases |
| The first half second after a kill | In the two calm runs the longest waits stayed at 115 to 180 ms for 0.5 s. Before, they fell to 80 or less after 0.1 s. Not examined |

**A wrong guess.** We first blamed the nodes' admission for the second of waiting at 1.5 times the share. But nothing had been refused, and operations were missing, which only a late driver explains.

**Not measured.** Separate machines, so there are no phases and no last machine. A disk for each node. A lying disk, the other faults and `cliff storm`. A profile by `perf`. What each change gained by itself.

**What follows.** Find why opens wait after a loss. Trace the further syncs, and time a node on a disk of its own. Then repeat 1.5 times the share with the driver on another machine.

## Release 0.4.0, on ten machines

This is release 0.4.0 (eb2a6d86), before the three-disk commit rule. **Servers mostly wait: for the wire and for their own two threads. The disk hardly counts.**

### The size, and why

Eight servers as processes on 32 cores came first. They share one disk and one scheduler. At 1.5 times their share that disk had over 150 requests under way and
saves took seconds, which says nothing about a server with a disk of its own. And no process is slower than another, so there is no last machine to explain.

**The question for separate machines,** written down before their run: with a kernel and a disk for each server, how much of a save is disk, wire and waiting for a core,
which servers finish last, and why? Ten servers are the fewest at which "90%" differs from "the last".

So this is **10 servers, not 150**, each at its full rate. An operation's cost was [level from 6 servers to 150](many-machines.md).
They were virtual machines of 4 cores, with 160 databases, TLS, one etcd, logs of 32 MiB, and 8,000 accounts and 3,000 idlers each. Ten drivers (`candor-bench spread`) ran on five more machines.
The network runs through tunnels that use the servers' cores, and the machines' speeds differ. It was one run, of 10 core-hours.
No answer was wrong, and 13.4 million messages were read back. Two drivers began 1 and 5 s late, so the first 10 s are left out.

### The table

#### Phases, in seconds

| phase | half had finished | 90% | the last | limit | how the limit was counted |
|---|--:|--:|--:|--:|---|
| A first start, until `/readyz` | 0.65 | 0.73 | 0.94 | not counted | |
| Making 8,000 accounts and asking for each one's database | 7.7 | 16 | 33 | 1.3 | One call for each account, 32 at a time, at a round trip of 5 ms |
| That, filling the inboxes, and logging in the idlers | 102 | 136 | 140 | 64 | The 2.5 busy cores of a median server for 102 s, spread over all 4 |
| Reading 1.3 million messages back, with one server dead | 58 | 60 | 61 | 39 | The same, with 2.7 busy cores for 58 s |

The last two limits take today's processor time as given, so the true ones are lower.

#### Single requests, in ms to save / to open

| load on each server | typical | slowest 1% | round trip between kernels: typical, slowest 1% | sync of 48 KiB | limit, typical |
|---|--:|--:|--:|--:|--:|
| 100 operations a second | 17 / 6.2 | 29 / 19 | 1.9, 4.6 | 0.6, 1.9 | 8.2 / 3.8 |
| Its share, 1,770 | 100 / 30 | 450 / 230 | 5.1, 23 | 0.9, 13 | 21 / 10 |
| The same, two minutes later | 89 / 26 | 210 / 90 | | | |
| The same, while one disk drops 1% of its writes | 92 / 27 | 270 / 100, and 1,800 / 1,300 on its databases | | | |
| The same, with one server killed | 130 / 36 | 540 / 240, and 640 / 360 on its databases | | | |
| 1.5 times its share. The drivers could begin 92% | 2,300 / 510 | 12,000 / 14,000 | 6.4, 30 | 1.0, 12 | 27 / 13 |

A probe on each server timed the round trips and syncs during the load. The limit of a save is four round trips and one sync: two with the client, one to the active and one to a passive.
That of an open is two round trips. Release 0.4.0 takes six round trips and two syncs for a save, which is 32 ms of the 100.
The waits are those of six of the ten drivers. The records of the other four were too large to fetch, and were lost with the machines: only their verdicts and phase times were read.

#### What a server did, at its share

| of 4 cores | median server | 90% | the most | whose was the most |
|---|--:|--:|--:|---|
| Computing, in Candor | 0.96 | 1.02 | 1.03 | |
| In the kernel for Candor | 0.45 | 0.46 | 0.70 | Server 3 |
| Outside Candor: the tunnels, interrupts and the probes | 1.4 | | | |
| Idle | 1.00 | 1.16 | 1.20 | |
| Stolen by other tenants | 0.16 | 0.33 | 0.90 | Server 4 |
| Candor's threads that were ready, and had no core | 1.15 | 1.30 | 2.58 | Server 3 |
| Share of the time with a request at the disk | 43% | 46% | 55% | Server 4 |
| MB a second sent, written, read | 132, 64, 52 | 140, 68, 54 | 145, 68, 55 | |

By `perf`, Candor's processor time was 65% computing, 13% sending and receiving, 6% disk requests, 4% sleeping and waking, and 12% other kernel work.
`scripts/time-table` took all of these from the kernel's counters.

At 1.5 times the share Candor used 1.64 cores, and its machine still had 0.9 idle. The disk was busy for 28% of the time, less than before, since fewer saves got through.

#### Why the last were last

| who | why |
|---|---|
| Server 4 | A slower machine. It lost 0.9 cores to other tenants, and its syncs took twice as long. It was suspected most often |
| Server 3 | More work. It had the fault injector, which puts disk requests on threads: 0.25 cores more in the kernel, and twice the wait for a core |
| Everybody else | Probably waiting for those two: among ten servers, six saves in ten enter through one of them or have a copy there. The detector answered with 105 new epochs in 43 s, without any fault |
| The two drivers that filled their inboxes last | They shared one machine. Its samples were among the lost records, so the cause is not known |

### One machine, with one cause removed at a time

`candor-bench fleet --nodes 8 --faults healthy --seconds 18` on 32 quiet cores, with the servers 3 ms apart and the clients at no distance. Three runs each, in ms. The limit is 4.5 to 6 for a save, and 3 for an open.

| setting | save: typical | slowest 1% | open: typical | slowest 1% | Candor's cores a server | threads without a core |
|---|--:|--:|--:|--:|--:|--:|
| 100 operations a second, on the disk | 19, 19, 20 | 28, 28, 28 | 5.5, 5.4, 5.6 | 13, 12, 12 | 0.2 | 0.1 |
| Its share, in memory | 31, 23, 24 | 60, 34, 35 | 9.8, 6.7, 7.1 | 30, 16, 16 | 1.8 to 2.0 | 0.3 to 0.7 |
| 1.5 times that, on the one disk | 5,400, 8,600, 7,300 | 14,000, 12,000, 18,000 | 17, 13, 610 | 64, 55, 4,300 | 1.8 to 2.0 | 0.8 to 1.5 |

An idle save takes 19 ms, of which four round trips are 12. A full load without any disk adds only 4 ms in two runs of three. So the chain of steps sets the typical wait, and crowding sets the tail.

### What follows

1. **Fewer steps in series.** Each one costs a round trip and a wait for a core at both ends. The commit rule removes a round trip and a sync, and hiding RCPT another round trip.
2. **More than two threads.** At 1.5 times its share a server collapses while a core is idle and its disk is nearly so.
3. **Refuse sooner.** Past its capacity the fleet let operations wait for up to 26 s, though it did refuse some.
4. **A calmer detector.** Moving actives off a noisy machine cost more than the noise: the p99 halved in the quieter 20 s two minutes later. That link is a guess, since the machines' noise changes too.

**Wrong guesses.** That the disk would show: with one for each server the busiest averaged 7 requests under way at the full share. That a median server's 1.4 cores leave room on a machine of 4: its threads still waited for a core almost as long as they ran.

**What went wrong.** `perf record -p` ran out of open files on the one machine, and its messages pushed the results of two more settings out of the saved output: the full share on the disk, and no distance between servers.
