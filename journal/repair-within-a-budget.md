# Repair within a budget of I/Os

**Problem.** Two disks lose 40,000 pages each, and every disk does 2,000 I/Os a second. Saves then waited for seconds. Repair counted pages, which fill a link, and not I/Os, which fill a disk.
It asked the log first, which takes one or two I/Os for each message, and with a second copy unsound it lifted its own limits.

    candor-bench cliff storm [--ios-per-second N] [--pages N] [--variant scarce-link]

The load is that of [storms.md](storms.md). The control is the same run's quiet phase, with the same rush of readers on mail that is not lost.

## What was changed

| change | why |
|---|---|
| Peers first. The log goes first while a peer's window is at its least and still queues, and this disk's does not | A peer reads a run of pages in one I/O. The log is worth its I/Os only when it spares a link |
| A budget for each disk that background repair reads: four I/Os in flight, and a charge of three times what each request took | No capacity has to be known or set. A busy disk answers late, and so gets more rest |
| Requests stay long when a window shrinks: 64 pages of this disk, 32 of a peer | Eight pages cost a disk as much as 64, so a shrunk window made more I/Os, not fewer |
| A peer that has failed a page is the last choice for 2 s | Half of all requests went to the other damaged disk. Refusals fell from 14,169 to 1,011 |
| A sweep reads a stretch again only after a find that it had missed, and skips repaired pages | Its own finds had each stretch read twice, and every copy's newest stretches every 10 s |
| Damage stays "shared" for as long as repairs go on | When one disk was done, the other's last pages looked like a lone storm, and its actives went to the sound node |
| A blame counts for all the copies of a disk | Copies that found one fault over 5 s apart made three episodes, so the disk "kept lying" and lost its actives. This was found by reading |

## Figures

One run a row, on tmpfs, with 16 cores ahead of other work at load averages of 47 to 127. Only the first row is a full build: the others are lightly optimised. Times are p99s in ms, with the control's in brackets.

| | saves | unaffected reads | affected reads | lag | repaired in | bytes read a byte lost | actives on the sound node |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before (7e042158) | 4,574 (42) | 258 (12) | 542 | 2,022 | 22 s | 7.0 | 2 of 6 |
| Peers first, and at least 200 I/Os a second for each source | 899 (45) | 175 (14) | 432 | 131 | 36 s | 6.4 | **6 of 6** |
| And the damage stays shared | 924 (48) | 164 (12) | 407 | 166 | 40 s | 6.7 | 2 |
| **All of the above, and at least 25 I/Os** | 116 (49) | 105 (10) | 296 | 127 | 51 s | 7.5 | 2 |
| The same at 4,000 I/Os a second | 124 (32) | 60 (16) | 573 | 69 | 28 s | 5.3 | 2 |
| The same with a link of 40 MB/s, and no limit on I/Os | 162 (51) | 78 (35) | 526 | 97 | 51 s | 7.2 | 2 |

The plain storm on one disk with no limit on I/Os, `storm --variant all`, was repaired in 10 s. Saves had 45 (27), bystanders' reads 19 (15), affected reads 91, and the lag was 32.
Its ledger showed 37,679 lost pages, under the 40,000 that the run demands. A run with 400,000 pages was given up while it filled the cache, at a load of over 200, so **that size has not been measured.**

In the simulator, at 200 I/Os a second, the mean save in a storm fell from 140 ms to 22, against 5.9 without one.

**The aims are missed:** 1.5 times the control's p99, 250 ms for affected reads, and three bytes for each byte lost. Lag is near its 100 ms.

## What stands in the way

Counters in a throwaway build, at the third row, on the damaged active:

- Its clients and its scrubber take 1,350 of the 2,000 I/Os before any fault. Readers of lost mail add a find, a write and a sync, which no budget may hold back.
- The ring's read-back is not budgeted, since writers would wait for it. It asks for 64 scattered pages at once, and in a storm each batch also has its log walked and copied to a segment (I9).
  The slow seconds come every 3 to 5 s, as the batches do.
- The bytes are those of whole nodes. Finding, supplying and reading back a page make three, so the aim is the floor. Walking, copying and listing the kept log took some 30 MB/s on each of three nodes,
  which is 2.5 more. That grows with the storm's length, so a gentler repair reads more. It would take a segment that is checked as it is copied, and that lists its own pages.

**The stall of 36 s** in [past-runs.md](past-runs.md#a-storm-that-stopped-the-mail-once) was not run again, so it is neither explained nor shown to have gone. The old build stalled saves for 5 s here, on disks at their limit, and the new one for 0.7 s.

**Tried and dropped.** Charging this disk's budget for the writes of a peer's pages: the simulator's mean save fell from 22 to 20 ms, and the repair took 40% longer.
Its commit is "Charge a disk for the writes of a peer's pages".

**Wrong guesses.** That the source was the whole cause: peers first left the disk at its limit. That a floor of 200 I/Os is small: a node has one for its own disk and one for each peer.
That `strace` could count the I/Os: under it the fault's cache never filled.

## The read-back's bursts, and ten times the size

A trace of the damaged active's requests shows its disk at 1,800 to 2,000 of its 2,000 I/Os for the storm's first 25 s. Over 45 s, clients' reads took about 550 a second, commits 575, page writes 410,
and the read-back 95. So no order of requests can give 1.5 times a control that uses half of the disk. It would take fewer I/Os for each commit, or a slower repair.

| on a quiet machine, two runs each | saves | unaffected reads | affected reads | lag | bytes read a byte lost |
|---|--:|--:|--:|--:|--:|
| As it is | 158 (33), 113 (36) | 85 (7), 62 (9) | 326, 241 | 118, 111 | 7.1, 7.5 |
| The read-back in reads of about 3 ms, while it is early | 565 (20), 323 (18) | 45 (6), 47 (9) | 220, 272 | 112, 123 | 7.0, 6.9 |
| 398,000 pages on each disk, at 4,000 I/Os a second, once | 36 (20) | 15 (8) | 59 | 54 | 4.0 |

The short reads were dropped, since saves waited three times as long, probably for a read-back that had fallen behind. Their commit is "Read a batch back in short reads while it is early".
Adding a limit of four page writes in flight did the same on a busy machine: 778 ms against 113.
The large storm was repaired in 127 s, with no wrong answer. It has not been run at 2,000 I/Os a second. The stall of 36 s has [a likely cause](past-runs.md#a-storm-that-stopped-the-mail-once).
