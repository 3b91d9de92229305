# A node's copies take turns

**Problem.** With no fault, 48 databases, 60,000 users and 6,000 operations a second on one disk, the p99 of deliveries was
0.14, 1.9 and 3.5 s in three runs, and one run stalled for 20 s. One second had 14,000 I/Os on a node, against a mean of 1,800.

    candor-bench mix provider --users 60000 --rate 6000 --seconds 100 --dev "--databases 48"

**Causes.** A count of each node's I/O by file and second showed two of ours. A node's copies start together, and stayed in step.

- Each copy saved up its share of the scrubbing rate, so all 48 had enough for 1 MiB in the same instant, every third
  second. Log writes then took 65 ms in place of 1.
- All checkpointed a minute after their first change, and every minute from then on.

Neither makes seconds on a quiet disk. Another program does, by writing 4 GB and syncing it: a bare 4 KiB synced write from
outside Candor then took up to 1.8 s. That gives figures like the reported ones, so it is the likely cause of them.
The stall of 20 s was never seen again. With three copies on one disk there is nowhere to move to.

| each run | p99 of saving and opening, ms | worst second's | seconds over 50 ms | the busiest second's I/Os (mean 12,000) |
|---|---|---|---|---|
| In step (59ba869) | 33, 30, 41 | 70, 68, 74 | 9, 2, 30 | 57,000, 63,000, 48,000 |
| **In turn** | 36, 12, 14 | 116, 15, 29 | 6, 0, 0 | 18,000, 17,000, 18,000 |
| In step, beside that program, 70 s | 2,144 | 2,924 | 34 | |
| In turn, beside it | 1,022 | 1,826 | 16 | |

The first run of each of the first two rows had the counters in. In the bad seconds of the 116, the device was ten times slower at the same work.

**Scrubbing** has one queue a disk, in which a copy books its next read (`repair::scrub_queue`). A different starting
credit for each copy would have been less code, but any pause fills all credits, and puts them back in step. The queue
also gives the share of a resting copy to the others.

**Checkpoints** have a moment in the minute that follows from the database's number. A random interval would make them more
frequent, or later than the limit, and would still let them bunch. The scrubber asks for one, to save its place, only if none came for two minutes.

**A sweep of the log** was a third such case. One bad page had every copy on the disk read its last 32 MiB without pause.
These reads now take turns too, at 64 MiB a second. In a storm on 48 databases at 1,500 operations a second, the p99 of the struck ones fell
from 36, 53 and 51 ms to 21, 34 and 39, and the most read in a second from 920 to 1,120 MB to 450 to 690. Their worst second did not change (41 to 62 ms).
The price is that a hole in the log of a full node may be found half a minute later. A walk that anything waits for is not paced.

**Left alone.** Read-back follows the amount of log, which differs enough between databases. Commit positions are one write a node.
Files grow each at its own time. The first guess, that the kernel's scheduler passes over log writes during the checkpoints, was
wrong on this disk: that second had five times the I/Os, but was not among the worst.
