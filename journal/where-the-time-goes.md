# Where the time goes

This is release 0.4.0 (eb2a6d86), before the three-disk commit rule. **Servers mostly wait: for the wire and for their own two threads. The disk hardly counts.**

## The size, and why

Eight servers as processes on 32 cores came first. They share one disk and one scheduler. At 1.5 times their share that disk had over 150 requests under way and
saves took seconds, which says nothing about a server with a disk of its own. And no process is slower than another, so there is no last machine to explain.

**The question for separate machines,** written down before their run: with a kernel and a disk for each server, how much of a save is disk, wire and waiting for a core,
which servers finish last, and why? Ten servers are the fewest at which "90%" differs from "the last".

So this is **10 servers, not 150**, each at its full rate. An operation's cost was [level from 6 servers to 150](many-machines.md).
They were virtual machines of 4 cores, with 160 databases, TLS, one etcd, logs of 32 MiB, and 8,000 accounts and 3,000 idlers each. Ten drivers (`candor-bench spread`) ran on five more machines.
The network runs through tunnels that use the servers' cores, and the machines' speeds differ. It was one run, of 10 core-hours.
No answer was wrong, and 13.4 million messages were read back. Two drivers began 1 and 5 s late, so the first 10 s are left out.

## The table

### Phases, in seconds

| phase | half had finished | 90% | the last | limit | how the limit was counted |
|---|--:|--:|--:|--:|---|
| A first start, until `/readyz` | 0.65 | 0.73 | 0.94 | not counted | |
| Making 8,000 accounts and asking for each one's database | 7.7 | 16 | 33 | 1.3 | One call for each account, 32 at a time, at a round trip of 5 ms |
| That, filling the inboxes, and logging in the idlers | 102 | 136 | 140 | 64 | The 2.5 busy cores of a median server for 102 s, spread over all 4 |
| Reading 1.3 million messages back, with one server dead | 58 | 60 | 61 | 39 | The same, with 2.7 busy cores for 58 s |

The last two limits take today's processor time as given, so the true ones are lower.

### Single requests, in ms to save / to open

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

### What a server did, at its share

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

### Why the last were last

| who | why |
|---|---|
| Server 4 | A slower machine. It lost 0.9 cores to other tenants, and its syncs took twice as long. It was suspected most often |
| Server 3 | More work. It had the fault injector, which puts disk requests on threads: 0.25 cores more in the kernel, and twice the wait for a core |
| Everybody else | Probably waiting for those two: among ten servers, six saves in ten enter through one of them or have a copy there. The detector answered with 105 new epochs in 43 s, without any fault |
| The two drivers that filled their inboxes last | They shared one machine. Its samples were among the lost records, so the cause is not known |

## One machine, with one cause removed at a time

`candor-bench fleet --nodes 8 --faults healthy --seconds 18` on 32 quiet cores, with the servers 3 ms apart and the clients at no distance. Three runs each, in ms. The limit is 4.5 to 6 for a save, and 3 for an open.

| setting | save: typical | slowest 1% | open: typical | slowest 1% | Candor's cores a server | threads without a core |
|---|--:|--:|--:|--:|--:|--:|
| 100 operations a second, on the disk | 19, 19, 20 | 28, 28, 28 | 5.5, 5.4, 5.6 | 13, 12, 12 | 0.2 | 0.1 |
| Its share, in memory | 31, 23, 24 | 60, 34, 35 | 9.8, 6.7, 7.1 | 30, 16, 16 | 1.8 to 2.0 | 0.3 to 0.7 |
| 1.5 times that, on the one disk | 5,400, 8,600, 7,300 | 14,000, 12,000, 18,000 | 17, 13, 610 | 64, 55, 4,300 | 1.8 to 2.0 | 0.8 to 1.5 |

An idle save takes 19 ms, of which four round trips are 12. A full load without any disk adds only 4 ms in two runs of three. So the chain of steps sets the typical wait, and crowding sets the tail.

## What follows

1. **Fewer steps in series.** Each one costs a round trip and a wait for a core at both ends. The commit rule removes a round trip and a sync, and hiding RCPT another round trip.
2. **More than two threads.** At 1.5 times its share a server collapses while a core is idle and its disk is nearly so.
3. **Refuse sooner.** Past its capacity the fleet let operations wait for up to 26 s, though it did refuse some.
4. **A calmer detector.** Moving actives off a noisy machine cost more than the noise: the p99 halved in the quieter 20 s two minutes later. That link is a guess, since the machines' noise changes too.

**Wrong guesses.** That the disk would show: with one for each server the busiest averaged 7 requests under way at the full share. That a median server's 1.4 cores leave room on a machine of 4: its threads still waited for a core almost as long as they ran.

**What went wrong.** `perf record -p` ran out of open files on the one machine, and its messages pushed the results of two more settings out of the saved output: the full share on the disk, and no distance between servers.
