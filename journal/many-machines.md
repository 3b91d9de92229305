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

Each was written down before its run. All runs, with [the full node's](one-full-node.md), took 133 core-hours. Each was made once.

## The benchmark

| choice | why | not built |
|---|---|---|
| Each driver has its own accounts | It judges every answer alone, with the model that `fleet` has | One shared history: 150 million operations to carry and sort |
| The wall clock lines drivers up | They need no link to each other. One that is late says so | A leader that starts them |
| Counts for each half second, group of nodes and kind | They merge exactly. Two drivers' four minutes pack into 300 kB | Raw samples |
| Drivers make their accounts as test users | 3,000 first logins on imported hashes took 130 s | |
| The last reading takes every delivered byte, and only lists the copies that pad the inboxes | Their bodies would be 100 GB for each driver | |

A script beside it recorded each machine's stolen time, timers, round trips and syncs. From the second run it also timed five round trips between kernels and a sync: the *floor* of a save.

## Runs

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

**Not run.** 150 servers, ten minutes, more than 4.8 million accounts, and a rack that is cut off, not paused. Page writes were not counted. The faulty cache took in 52,000 pages in 34 s, which is 1,500 a second on one server.
