# A second log file

**Problem.** If `log` is truncated on the nodes that hold a message, and they crash before they have saved it again, [that mail was lost](bugs/harmed-logs-ended-with-a-crash.md).
The hard link `ring` is the same file, so it goes too.

**The first attempt.** Each write, sync and reserve of a log went to a second file as well, `twin`, and the disk's room counted both rings. At an opening, the shorter
of the two got what the other had beyond it. That took about 60 lines, and no format changed.

**It kept the mail.** `test_their_mail_outlasts_a_crash_before_anyone_has_looked` passed. So did 37 tests of data folders, two liars, read errors, forgery, restore points and kills.

**It broke the promises for small disks.** Six of the nine `test_space.FullDisks` failed, since each copy needs 128 MiB where 64 are promised. Disks of 400 MiB with three databases took no account,
disks that must take over 60 messages took 15, and one that another program had filled and left did not find room again in time. A cluster on such disks would stop taking mail at its upgrade.

**What else it cost.** `candor-bench mix drain`, on ext4, in turn, at load averages of 150. The first pair is at 500 deliveries a second, and the others have 16 clients in a closed loop.

| | one file | two files |
|---|---|---|
| kB that the nodes wrote for a delivery | 492, 479, 462 | 912, 750, 581 |
| Flushes for a delivery, with other programs' | 2.7, 2.7, 2.9 | 4.2, 3.9, 4.7 |
| Deliveries a core-second | 380, 439, 320 | 330, 353, 278 |
| Deliveries a second | 493, 604, 315 | 496, 555, 314 |
| p99, ms | 244, 77, 141 | 161, 69, 205 |

The last two rows are within the noise. Commits also left io_uring, where one request is one file, and so lost their priority on a busy disk. What that does to a failover was not measured.

**Not kept.** The bytes and the time alone would have been accepted. But the loss takes a truncation on two nodes and a crash of both at that moment, while the lack of room would hit every small disk.
Instead an idle copy now looks [every 0.25 s, not every 5](bugs/waiting-copy-left-a-truncated-log-unsaved.md).

## A twin that gives way

This one is kept (`disk/twin.rs`). It differs from the first in four ways.

- **Room.** A twin begins only with 1 GiB free, and is deleted below 512 MiB, or at any error. Its room counts as free, so no disk takes less mail.
- **A stale or half-made twin needs no rule of its own.** It supplies only blocks in a hole of the log or beyond its end, and only if the log's block is the twin's cut short. At worst
  that puts older bytes where the log had none, as a lost write does.
- **Holes count, not only the length.** A write that is under way can lengthen the log again just after the truncation.
- **Commits stay on io_uring.** The two writes are two entries that run side by side. On threads the writes go in turn, and the syncs side by side.

The twin has the log's offsets, so whatever overwrites deleted mail in one does so in the other.

**Not chosen.**

- A twin of only the log since the checkpoint. That can be over half a ring, and needs an index or holes, and its own rule for erasing.
- A twin that is not synced. It would not outlast a power cut.
- `inotify`. It reports each of our own writes too, and no look helps if the crash comes first.

A twin that is deleted for want of room protects nothing, so it now [becomes short](bugs/small-disks-had-no-twin.md) instead.

This design was [replaced in 0.5.0](a-twin-on-one-disk.md).
