# A failover was slow on a saturated disk

**Found by** the test suite.

**What broke.** `test_large_messages_in_flight_at_a_kill_arrive_whole` waited up to 5.4 s for mail, where 3 are promised, when its two variants shared
one disk with the rest of the suite. A returning copy took up to a minute to catch up. Every database had its new active within 0.8 s.

**Causes.** The rest of the time went to the mail that had queued meanwhile.

- With a copy gone, the other two began at once to keep their log in segments, which moves each byte seven times instead of three.
- Only 1 MiB of pages may be in flight, to keep commits quick. When each request takes tens of milliseconds, that works off no backlog.
- A commit waited in the kernel's queue behind all other I/O.
- [Doing without huge pages](allocator-took-a-node-past-its-bound.md) then made it worse: a virtual disk did 1,300 MB/s, not 3,600.

**Fix.** For 6 s after a copy goes, read-back and segments come up to 3/16 of the ring later. No log is dropped sooner for that, so I9 stands.
For 3 s, 8 MiB of pages may be in flight, and 2 MiB on a copy that lags. [Seven commits in eight](urgent-commits-starved-the-disk.md) get real-time I/O priority where the node has `CAP_SYS_NICE`.
A node with [four copies or more](large-cache-passed-the-bound.md) has huge pages, unless it is near its bound on memory.

| two of these tests at once, on a busy machine | mean failover | catching up |
|---|--:|--:|
| small pages | 3.4 s | 26 to 48 s |
| small pages, later copying and more in flight | 2.3 s | 25 s at most |
| huge pages | 1.8 s | |
| huge pages, later copying and more in flight | 1.5 s | |

These are a few noisy runs each. The priority halved the time of a commit against that of a read.

**Wrong guesses.** That full rings were the main limit. That more in flight always helps: 6 MiB at all times gave failovers of 12 s, and 8 MiB for a copy that lags was worse than 2.

**Cost.** Commits are slower while more pages are in flight, and the copying that was put off is done afterwards. Other programs on the disk wait behind commits.

**Left.** On a sound machine the worst of 24 failovers now takes 1.6 to 2.3 s. With a quarter of the processor's time stolen and a disk of 600 MB/s, or at a load of 200 on 32 cores,
it took 3.6 to 4.9 s, and the test failed: its senders never rest, so each message then takes over a second without any fault. Not tried: reading the ring once for both the read-back and the segment.

**Later** the test failed CI again, and a trace found three more causes: [the coordinator's file](failover-waited-for-the-coordinators-file.md),
[a dead node's holds](dead-nodes-change-held-its-mailbox.md) and [slow segments](writers-waited-for-a-slow-segment.md).

**Tests.** `the_mail_of_the_first_seconds_without_a_copy_goes_before_the_copying_of_log`, `a_backlog_has_more_pages_written_at_once`,
`commits_go_first_where_that_is_allowed_and_work_where_it_is_not`. The test that showed it, and its runner, are unchanged.
`a_failover_takes_three_seconds_at_most_on_overloaded_disks_too` is expected to fail.

**The floor, from reading the code.** The first mail waits for three log writes in a row: the record that opens the epoch, the ackers' mark after publishing, and its own. That test's disks take 1 s for each.
To pass it, the mark must share the mail's write, so the active would serve before its opening record is committed. That changes I6 and the model, and saves one write: 0.1 s on the disks that gave 4.5 s. Not built.
