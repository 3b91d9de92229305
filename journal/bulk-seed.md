# A bulk seed, apart from page repair

**The problem.** A seeded copy was filled by page repair: at a fixed 128 MiB/s, after a read of each absent page, with all of a node's copies advancing together, and through the source's cache.
The read-back shared that rate. A new disk of 9.6 TB projected to 21 hours on two copies.

| option | verdict |
|---|---|
| Raise repair's rate | Keeps the needless read and the order. Not built |
| Write the runs straight to the page file | A second writer of pages, which must be ordered against replay. Not built |
| **One pass of long runs, through `Store::patch`** | Chosen. The check, the messages and the writer are repair's. What a peer does not supply at once falls to the fetcher |

A page is read first only if it lies within the file that the start found: there it may be right, or be the last trace of a lost tail.
A run holds its share of the node's window until it is written, so its time covers every queue that clients share with it.

**Numbers.** `candor-bench refill --mib 1500`: three nodes on one shared disk, 100 deliveries and 300 opens a second. The time includes the node's start.
The floor is the bare disk's time to write and read as much, measured just before.

| build | load on 32 cores | floor | filled | read back | p99 before | p99 while filling |
|---|--:|--:|--:|--:|--:|--:|
| bulk | about 50 | 1.3 s | 2.3 s | 12.5 s | 9 ms | 14 ms |
| bulk | 84 | 1.7 s | 8.1 s | 18.8 s | 17 ms | 172 ms |
| bulk | 101 | 2.7 s | 19.1 s | 33.2 s | 162 ms | 541 ms |
| page repair | 105 | 4.2 s | 30.4 s | 47.9 s | 329 ms | 1,316 ms |

The read-back waits 10 s for the controller's cache, which does not grow with the disk. Only the first run meets the targets. The parts' gains were not measured apart.
A dead server's 48 copies go to many nodes, two at most to each. 30 minutes then takes 111 MB/s for each copy, written and read back. That is arithmetic: no rebuild of that size was run.

## Repair with two unsound copies

When two disks lose 13,650 pages each while the third node is away, all three are healthy again after 10 to 45 s. In six rounds 633bdd2 took 10.0 to 18.3 s, and 0ef50a17 11.1 to 23.6 s.
The later build was slower in four of them. The noise is as large as that difference.

| change | seconds | beside it, without |
|---|---|---|
| No fixed rate. A wrong guess: the rate was never reached | 11.8, 13.9 | 13.5 |
| Also windows of at least 128 pages for this disk and its log | 10.6, 14.7 | 11.6, 14.0 |
| **Also segments before peers.** Each page had waited for both peers to deny it | 10.0, 16.3 | 27.6, 44.2 |

The last row ran on a much busier disk than the others, and the last change was not tried without the first two.

**Found on the way.** A storm's pages become pending a moment before their cases open, and in that moment repair took them for a seed's. It now asks the seed.
The simulator showed it by an operator's switchover that lost a race with a takeover from the suspect. That race is still possible, and the order must then be given again.
