# A fleet on many machines

**Questions that one machine leaves open.** As processes on 32 cores, twelve nodes carry their full share, and 48 idle ones start
cold and lose a rack in time. But all share one kernel, one disk and one scheduler, and no more than twelve fit under load.
The only runs on separate machines had three servers, where every client's node has a copy.

1. Six servers, the fewest at which half of the clients enter through a node without a copy, and a fault leaves databases
   untouched: at each server's full share, what is the p99, healthy and beside each kind of sick server? Does the detector
   leave healthy servers alone? How much of the wait is the machines' own?
2. Sixteen, then 48, each at its full share: do the cost of an operation and the p99 stay level as links multiply and batches
   thin out? Do a cold start, the import and a lost rack keep their times under load? The first size that fails ends the series.
3. Sixteen again, with 8 cores each. The first try ran out of open files, and its machines' own round trips had a tail of over 50 ms.
   Does that floor fall with spare cores, and does the fleet then hold through a lost rack?
4. Six again, briefly: after the detector's and the links' changes, how long do a pause and a starved processor take to notice? And what gives at twice the rate?
5. The whole fleet: do 150 servers with 2,400 databases and 30 million accounts start cold in 30 s, and hold their rate for ten minutes through liars, a storm,
   a dead server and a dead rack of ten? What gives when the rate doubles? 150 processes do not even start on one machine. Eight servers rehearse the scripts first.

Each was written down before its run. The first four, with [the full node's](one-full-node.md), took 133 core-hours, and [the fifth](#the-whole-fleet) took 624. Each was made once.

## The benchmark

| choice | why | not built |
|---|---|---|
| Each driver has its own accounts | It judges every answer alone, with the model that `fleet` has | One shared history: 150 million operations to carry and sort |
| The wall clock lines drivers up | They need no link to each other. One that is late says so | A leader that starts them |
| Counts for each half second, group of nodes and kind | They merge exactly. Two drivers' four minutes pack into 300 kB | Raw samples |
| Drivers make their accounts as test users | 3,000 first logins on imported hashes took 130 s | |
| The last reading takes every delivered byte, and only lists the copies that pad the inboxes | Their bodies would be 100 GB for each driver | |

A script beside it recorded each machine's stolen time, timers, round trips and syncs. From the second run it also timed five round trips between kernels and a sync: the *floor* of a save.

## Runs of up to 48 servers

Times are in ms, to save / to open. The faults' figures are for clients of other servers on the affected databases, from half a second on.

| run | build | floor: median, p99 | median | p99 | outcome |
|---|---|---|---|---|---|
| 6 servers | release 0.2.0 | | 30 / 13 | 120 / 71 | 8 operations never ended (1), and logins hung (2) |
| 16, at 50 operations a second each | c6681bdb, and 2's fix | 11, 27 | 16 / 7 | 37 / 39 | Right |
| 16, at the full rate | the same | 30, 79 | 62 / 27 | 250 / 190 | **Failed** at the lost rack: 1,035 operations never succeeded (3) |
| 16 of 8 cores, while three disks lied | f8bf6a86 | 36, 153 | 59 / 27 | 410 / 320 | Right. Ten drivers began late. Databases were back within 1.8 s |
| 48 | c4ee4ec6 | 25, 69 | 45 / 19 | 140 / 86 | Right: 65 million messages with the copies, and 240,000 idlers |
| 6 | c4ee4ec6 | 22, 105 | 28 / 12 | 170 / 130 | Right. One server had lost two of its cores |
| 6, at twice the rate | c4ee4ec6 | 39, 226 | 150 / 71 | 1,800 / 5,300 | Right, at 93% of that rate. Nodes shed load. Candor had 1.6 cores, the tunnels and the kernel 1.3, and the robbed server had none left |

So a save takes about twice the floor, and the cost of an operation is level from 6 servers to 48. No run had a wrong answer or lost mail.

| p99 | lies | 100 I/Os | storm | 5% loss | a tenth of the CPU | pause | kill |
|---|---|---|---|---|---|---|---|
| 6 servers, 0.2.0, over 23 s | 73 / 54 | 65 / 44 | 80 / 50 | 72 / 45 | 480 / 330 | 420 / 450 | 200 / 93 |
| 6 servers, c4ee4ec6, beside the robbed one, over 15 s | | | | | 970 / 700 | 820 / 980 | |
| 48 servers, over 30 to 60 s | 160 / 97 | | 180 / 130 | | | | 650 / 490, and 1,200 / 810 for the rack |

In the first run the stalls and the delay struck a server that had lost its actives for lying, so they say nothing of actives. In the larger runs a death is a pause of 5 s and then a kill.

## What gave

| | what | state |
|---|---|---|
| 1 | A killed server resets thousands of connections at once. Its tunnel dropped packets, and a few clients waited for good | The drivers use keepalives |
| 2 | [Logins at healthy servers hung beside a slow one](bugs/regulars-held-a-newcomers-credit.md) | Fixed. The longest wait beside a starved server fell from 33 s to 1.7 s, with other changes in between |
| 3 | The machines allow 20,000 open files. Each delay left the drivers more sessions, until nodes took no more | Drivers close spare sessions, and idlers were halved to 5,000. The node's log said nothing of 1.4 million refusals |
| 4 | While other nodes were suspects, nobody suspected a silent one, and its databases waited 1.2 to 2.5 s | Fixed from seven nodes up: 0.4 s to notice among 48. Among six it is still 1.0 s |
| 5 | A dead server's clients all come back at once. Their new servers are suspected for it, and lose their actives too | Open. It is the worst wait of a lost rack |
| 6 | Robbed machines are suspected, cleared, given their databases back and suspected again: about 130 switchovers among 48 servers in a minute without a fault | Open |
| 7 | 45 s after the rack, one server lost two cores for 10 s. Links broke, and the fleet's p99 was 3 to 5 s | Open. The record cannot tell its own clients from others |
| 8 | A disk that lies is read at 200 MB/s for as long as it does. Storms of about 55,000 pages took 37 to over 100 s to repair | Open |

**Wrong guesses.** That more cores would lower the floor: with 8, up to 4 were stolen. That 8 s of spinning would find the robbed machines beforehand: it found 9% where the run lost half.

## The whole fleet

150 servers of 4 cores in 15 racks, three etcd members of 2 cores, and 150 drivers on 75 more machines. The build was 3e239de9 with the counter of page writes.
[The last section](#the-figures-side-by-side) has the rates, the times to come back, and the doubled rate. No answer was wrong and no mail was lost, but **the report failed the run**: see 9 below.

| step | outcome |
|---|---|
| First start, with empty disks | Every copy healthy in 7.0 s |
| Import of 30 million accounts | 360 s, with 102 MiB in the CLI |
| At rest | A node: 5% of a core and 475 MiB, while it read 12 MB/s and was scraped every 5 s. etcd: 100 calls a second |
| Ten minutes with faults | 207 million messages read back, with the copies. A node: 1.7 GiB, at most 2.3. Two drivers began 9 and 16 s late |
| The rack returns after about eight minutes | Every copy healthy in 28 s |
| 50 operations a second a server: the *idle fleet* | Median 15 / 7.2, p99 56 / 40, on a floor of 10 and 50 |
| Up to four times the rate, then a kill of everything, etcd too | Every database online 8.0 s after the start. Then 134 drivers read that run's 179 million messages back |
| `candor verify` of the storm's 48 databases | No bad page. Three lacked a copy on a lost machine |

Two machines vanished for good, one 11 s after the overload and one 51 s after the cold start. Their logs went with them, so the cause is unknown. No other had over 2.4 of its 16 GiB in Candor.
The 16 drivers that used them left no record, since a driver does not give up a silent server. So the doubled rate's waits are those of the other 134.

The p99 of the affected databases, for each second from the fault, to save / to open. Without a fault, the fleet's was 410 / 250.

| second | idle fleet | three liars | storm | dead server | dead rack |
|--:|--:|--:|--:|--:|--:|
| 0 | 63 / 86 | 340 / 210 | 1,100 / 1,200 | 2,500 / 2,400 | 3,800 / 4,100 |
| 1 | 80 / 63 | 360 / 160 | 300 / 220 | 1,700 / 1,500 | 2,900 / 3,100 |
| 2 | 65 / 65 | 330 / 170 | 410 / 130 | 690 / 550 | 2,100 / 2,000 |
| 3 | 56 / 40 | 450 / 240 | 310 / 150 | 430 / 290 | 1,100 / 1,300 |
| 4 | 75 / 43 | 360 / 260 | 240 / 160 | 420 / 300 | 640 / 580 |
| 5 | 53 / 36 | 390 / 190 | 290 / 260 | 630 / 300 | 1,200 / 790 |
| 6 | 52 / 40 | 450 / 200 | 430 / 170 | 620 / 450 | 1,500 / 1,400 |
| 7 | 56 / 44 | 280 / 270 | 410 / 210 | 540 / 210 | 1,500 / 1,100 |
| 8 | 41 / 38 | 320 / 220 | 330 / 170 | 640 / 310 | 1,600 / 1,100 |
| 9 | 50 / 42 | 470 / 260 | 310 / 260 | 350 / 190 | 1,700 / 1,700 |
| all | 56 / 40 | 380 / 230 | 470 / 300 | 860 / 640 | 45,000 / 48,000 |

The last row covers 25, 150, 75, 75 and 150 s, without a fault's first half second. [many-machines.csv](many-machines.csv) has every second.

| | what gave | state |
|---|---|---|
| 9 | 34 s after the rack, a server lost 2.2 of its 4 cores, until the load ended. Its clients kept coming, its heartbeats were over 1 s late, and it made 1,548 links anew. Databases with their third copy in the rack waited for it, and 26 of its copies needed seeding. A second server did the same for 40 s. 75 operations had no success in 120 s, and their 35 drivers skipped the last check of their idlers | Open. It is 7 again. Admission refused only 4,100 commands there, and no connection. Untried: links that run ahead of clients' work, and drivers that heed `/readyz` |
| 10 | The rack's clients filled one server's 16,620 connections for 25 s. Half of the rack's databases were back in 1.8 s, but three took 3.0 to 3.5 s | Open. The first is 5 again |
| 11 | A save's median rose from 45 ms to 110, and the floor's from 25 to 57. Candor's CPU time stayed level. Measured from outside, the median machine was 96% busy, with its tunnels | The machines' |
| 12 | 470 switchovers a minute without a fault | Open. It is 6 again, at about the same rate for each server. The traces at 48 showed real waits of 40 to 240 ms behind the suspicions, so the detector was left alone |
| 13 | `candor status` said `CRITICAL` at 9 of 19 looks before any server died, most often for a database that had no active copy just then | Open |
| 14 | The storm's pages were all found in 40 s, and all repaired in 95 s | Open. It is 8 again |
| 15 | At twice the rate the drivers could begin 91% of their operations, and at four times 54%. Nodes refused under 200 commands a second, and let the rest wait for seconds | Open |

With one copy's disk failing, beside two lost servers and three liars, `candor status` had 43 lines and took 0.07 to 0.15 s. The console's call took 0.01 to 0.07 s then, for 72 kB, and at most 0.89 s at the full rate.

**Wrong guesses.** That etcd or the cold start would give first: neither came close. That `UIDNEXT` tells a new inbox's first UID after a cold start: it said 1, and the first message skipped ahead.
The rehearsal found that, and drivers now ask for that message's UID.

**Scaled down.** Logs of 32 MiB, 8,000 mailboxes in use and 5,000 idlers on each server, for disks of 24 GB and 20,000 open files. A death is a pause of 5 s and then a kill.
**Not run.** A rack that is cut off, and 150 servers with processor time to spare.

## The figures side by side

Virtual servers of 4 cores, with TLS and three etcd members. Each has 16 active databases, 3,000 to 5,000 idlers, and 1,770 operations a second, of which 106 are deliveries.
Each column is one run, of a different build. Times are in ms, to save and to open.

| | 6 servers | 16 servers | 48 servers | 150 servers |
|---|--:|--:|--:|--:|
| Operations a second | 10,600 | 28,400 | 85,000 | 265,000 |
| Candor's cores on each server | 1.1 | 1.3 | 1.2 | 1.2 |
| Median, without a fault | 30 / 13 | 62 / 27 | 45 / 19 | 110 / 45 |
| p99, without a fault | 120 / 71 | 250 / 190 | 140 / 86 | 410 / 250 |
| The machines' own five round trips and a sync: median, p99 | | 30, 79 | 25, 69 | 57, 176 |
| Accounts imported a second | 57,000 | 68,000 | 99,000 | 83,000 |
| Cold start with mail, until every copy is healthy | | 11 s | 14 s | 9 s, for 149 servers |

**These machines cannot show a p99 of 50 ms.** Their network runs through tunnels, and some lose half of their cores to other tenants.
The column for 16 covers only 10 s, with 10,000 idlers on each server.

### Faults among 150

The fleet took 15,900 deliveries and 337,000 IMAP commands a second, in 1.2 million mailboxes with 750,000 idlers. Its copies together wrote 244,000 pages a second.
The faults came one on top of another. At a 35th of the rate, the same fleet's p99 was 56 / 40.

| fault | its databases were back after | their p99 in each of the first four seconds, to save |
|---|---|---|
| Three disks lie about 1% of their writes | | 340, 360, 330, 450 |
| One disk loses 55,000 pages. Repair took 95 s | | 1,100, 300, 410, 310 |
| A server falls silent | 1.3 to 2.2 s | 2,500, 1,700, 690, 430 |
| The other nine of its rack fall silent | 1.0 to 3.5 s; 158 of 161 within 3 s | 3,800, 2,900, 2,100, 1,100 |

**While a rack is dead, one starved server stops the databases that they share.** Half a minute after the rack, one server lost over half of its cores to other tenants,
and kept its clients. Its links broke again and again, and nine databases were seen waiting for it. 75 of 159 million operations had no success within two minutes.

### Beyond the full rate

All 150 servers, for 20 to 30 s at each rate, without idlers. Processor time gives out first, on servers and drivers alike. The machines yield 3.1 of their 4 cores.

| rate asked for | deliveries a second | IMAP commands a second | median | p99 | Candor's cores, of all that are busy |
|---|--:|--:|--:|--:|--:|
| 1.5 times | 23,200 | 508,000 | 310 / 150 | 1,800 / 1,800 | 1.5 of 3.0 |
| 2 times | 26,500 | 629,000 | 2,100 / 740 | 9,700 / 19,000 | 1.6 of 3.0 |
| 4 times | 29,200 | 755,000 | 4,700 / 950 | 12,000 / 18,000 | 1.7 of 3.1 |
| The full rate, 20 s later | 15,800 | 333,000 | 85 / 38 | 340 / 210 | 1.2 of 2.7 |
