# Bodies written twice or once

**Problem.** Each copy writes a body to its log, and then to its pages. The basic mix wrote 171 kB an operation, and
filled the disk before the CPUs.

**Once** (commit `c148be5`). A first small record allocates the pages and *declares* each one's version and checksum.
The bytes travel beside the log. After the commit each copy checks, writes and syncs them (I1, I3), and a copy that
missed them asks for patches. When the active and a counted acker have synced them (I6), a second transaction links
them. Until then they are no mailbox's, so a power cut in between quarantines nobody.

**Measured** with that commit applied to `2b59b83`, so with packed bodies: 8 s windows, 64 clients, 512 MiB of mail.
Other work shared the disk. Bytes are the servers' own, and repeat well. I/Os are the whole device's. They, the
rates and the waits are noisy. The highest rate at a 50 ms p99 was not searched for.

| mix, runs | body | kB written, read | I/Os | a core-second | a second | p99 to save, ms |
|---|---|---|---|---|---|---|
| basic, 3 | twice | 105-108, 74-79 | 4.1-5.4 | 1,827-2,041 | 4,825-6,137 | 48-63 |
| basic, 1 | once from 256 KiB | 80, 46 | 2.5 | 2,187 | 7,512 | 40 |
| basic, 3 | once from 64 KiB | 65-66, 31-36 | 4.8-6.5 | 1,705-2,084 | 4,197-6,255 | 69-84 |
| basic, 1 | once if it has pages | 60, 19 | 3.7 | 1,719 | 6,207 | 44 |
| drain, 2 | twice | 517-572, 338-363 | 12.1-12.3 | 742-767 | 1,785-1,788 | 101-103 |
| drain, 2 | once from 64 KiB | 374-453, 124-144 | 12.0-12.3 | 572-783 | 1,499-1,619 | 130-314 |

One pair of open loops at 4,000 a second favoured once: a p99 of 23 ms against 602. An earlier pair at 3,000 gave 85
against 158. Reads fall because a page that the log cannot rebuild is not read back.

**What survives.** Simulated runs out of 8 in which an acknowledged 250 kB message could still be read:

| fault | twice | once |
|---|---|---|
| One disk drops the writes; or two, with the third up | 8 | 8 |
| Two drop them, and the third is cut off, paused or down, and returns | 8 | 7 or 8 |
| Two drop them, and the third stays down | 8 | **0** |
| One drops them while the third is down, and then the other's disk dies | 8 | **0** |
| All three drop them | 8 | **0** |
| All lose power, also with the active's disk gone | 8 | 8 |

The returning copy depends on the active's memory, which keeps 32 MiB of such pages. Of 1,500 random seeds, once
lost pages in 19, and gave no wrong answer. With the fault that makes several copies lose the same writes turned
off, one was left (7101366, before packing), with holes in all three logs. Probably an older record, fetched from a
peer, was redone over a reused page whose later content no log had.

**Chosen: twice.** Once saves a quarter to two fifths of the bytes, but no CPU that shows above the noise, since each
use costs a second transaction, a round trip and a sync. And it loses mail to the same bug on several copies, which
is what the product is for. The price: at 105 kB an operation, a disk of 900 MiB/s allows at most 9,000 a second
when all three copies share it. If that ever matters more, start from 256 KiB.

**Wrong guess.** That half the bytes would give nearly twice the rate. No closed loop came near that.

**The prototype leaves out** a cure for that seed; bodies in a MULTIAPPEND's steps, which are still written twice; a
bound on the pages under way to a slow passive; fuzzing of its message; and the black-box tests. A lone acker that
is catching up holds large deliveries until its patches are in. 19 of 72 simulated scenarios fail with it. Many
fill the log with long bodies or rebuild those from it, but they were not examined one by one.
