# One full node

**Question.** Only the stores of a full server had been tried. Does a whole node, with 48 copies of 200 GB, 200,000 mailboxes in use and 17,000 idlers,
hold its rate through a storm, in under 8 GB beside its cache, and restart in 15 s? It takes three such nodes, with 50 GB of disk and 51,000 connections,
and processors that nothing else wants. The one machine at hand had neither, so this ran on three small ones.

**Thin copies.** A build with the `sabotage` feature and `CANDOR_SABOTAGE=thin-copies,no-uid-skip` starts each new copy with the map of 12 million pages, whose versions lie all over 2 TB of log.
Its page file is a hole, which passes for those pages, and mail overwrites the first of them. 48 copies take 15 s.

| other way | why not |
|---|---|
| Filling through real transactions, and keeping only the pages' headers | 4 minutes and 3 GB for each of 144 copies |
| The store benchmark's disk, which makes pages up | It would take the node off io_uring |

The maps, their checkpoints and the start are as at full size. The trees are not: the ballast holds no mail, a hole is read faster than a disk, and no space is reserved for it.
A real copy of 200 GB also reserves 540 MB for its two maps.

**One run,** of 0209cb80 with that fixture: 8 cores and a cache of 1 GiB each, and 1,770 operations a second on each. 2,000 of a node's mailboxes had hundreds to thousands of messages, and the others one.
The machines' limit on open files left room for 12,000 idlers, not 17,000. Every answer was right, and all 600,000 mailboxes were read back.

| what | measured | aim |
|---|---|---|
| Resident memory, with the cache | 4,858, 5,119 and 4,872 MiB at most | 8 GB beside it |
| p99 to save / to open, in the 6 s before the storm | 45 / 39 ms | |
| The same on the struck databases, from 0.5 to 59 s after it | 42 / 29 ms. The longest wait was 1.1 s | 50 |
| Five round trips and a sync, between kernels | median 8, p99 16 ms | |
| From a kill, with the system's cache emptied, until all 48 copies had caught up | 5.5 s | 15 |

The loading ran late, so the faulty cache held 128,000 pages, not 40,000. After 55 s, 94,000 were still wrong on the disk, which was read at 400 MB/s.
The two healthy nodes did 17,000 I/Os a second, five times as many as with a tenth of the mailboxes or fewer. The rise began before the storm, and its cause was not found.
A mailbox with one small message took about a page.

**What failed.** The first try stopped at "UID 1 is missing". The mail was there from UID 196,609: no trusted copy had vouched for a thin copy's log, so the first active skipped UIDs.
A run on one machine would have shown that, and is now a test.
