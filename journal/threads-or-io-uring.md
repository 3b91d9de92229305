# Threads or io_uring

**Problem.** The disk threads had 35% of all CPU in a profile of the basic mix. Each request woke a thread, slept in
the kernel, ran its copy on that thread, and then woke the runtime.

**Options.** Commit 4cf3e2e has them all behind switches, and the threads alone are its parent. The runs are of the
basic mix, shortly before that commit's last rebase: 4 s, 64 clients, 8 cores, and a disk that other benchmarks were
using. Trust wake-ups and memory more than rates. Where results are handled inline, the copies' work counts as the disk threads'.

| option | operations per core-second | disk threads: cores, wake-ups a second | memory, MiB |
|---|---|---|---|
| threads, results handled inline, as before | 1,352, 1,385 | 1.22, 43,000 | 1,680 |
| threads, with all the other changes below | 1,445, 1,477 | 0.49, 23,000 | 870 |
| **ring, results handed to the runtime** | **1,734, 1,909** | 0.22, 6,800 | 750 |
| ring, page writes not bounded | 1,776, 1,877 | 0.22, 6,200 | 760 |

An earlier series, on a busier machine, gave 949 and 982 for the first row and 1,210 for the ring. Sleeping 0.4 ms
to gather results gave 1,297 and 807. With that gathering, results inline gave 1,059, files not grown ahead 1,139,
and buffers not reused 1,237. One lone client got 353 and 505 with it, and 378 and 359 with threads.

**Chosen.** One thread owns a ring, and is woken once for all that the ready tasks have asked for. It takes only
plain reads and overwrites on ext4 or XFS, flagged not to wait. A log write carries `RWF_DSYNC`, provided that all
before it is durable. Whatever is declined, short or failed is run again by the threads, which keep all the quirks.
The exception is a failed log write: its sync may be what failed, so the copy stops and is opened again. Threads also
do everything on FUSE, under the fault injector, and where io_uring is forbidden.

- Files over 16 MiB grow ahead, by a sixteenth and 8 MiB at most. An extending write needs a thread, and locks out
  the file's reads until it lands. Writing zeros ahead would also save the first lap's inode writes, but doubles its bytes.
- Buffers are reused, so a read needs no zeroing. That was 1.5% of a profile, which is less than the runs can show.
- Timed gathering saved few wake-ups, so it went. One run with it had a p99 of 2 s, for a reason that was not found.

**Not built.** Entering the ring from the runtime: ext4 may stop even a no-wait submitter to read an extent or to
journal a time stamp, and heartbeats must go on. A linked `fsync`: the kernel always gives that to a thread of ours.
`RWF_DSYNC` uses the kernel's own workers, which took up to 0.08 cores more than before. Nobody charges us for those.

**A new danger.** A killed process no longer waits for its writes, so one could land after its successor's. Each open
file now holds a shared lock, which the kernel keeps while I/O is under way, and a starting node waits for them.

**The disk.** By fio, reads and writes share about 1,300 MiB/s, and no token bucket showed. The device takes about
1 MiB at a time. The rest waits in mq-deadline, which serves by address and turns back for a write only after 5 s:

| sequential writes in flight | their MiB/s | a 32 KiB synced write beside them: mean, worst |
|---|---|---|
| 16 of 1 MiB | 1,247 | 355 ms, 1,220 ms |
| 6 of 256 KiB | 1,474 | 80 ms, 473 ms |
| 3 of 256 KiB | 1,487 | 1.3 ms, 6.5 ms |

So a node now starts page writes only while under 1 MiB of them are in flight, where it had up to 16 MiB. This is
the likely cause of the baseline's stalls of seconds, but it was not caught in the act, and these short runs cannot tell
the bound's p99 (48 and 37 ms) from that without it (46 and 55 ms). Three nodes on one disk can still overfill the device.

**Wrong guesses.** Journal stalls: this file system has no journal. A rate limit on the device: none was seen.
