# Pipelined commands, and long downloads

**Problem.** A session made one call for each command, and asked for a long FETCH's next reply only after it had sent the last. 200 pipelined STATUS took 400 round trips.

| option | verdict |
|---|---|
| A call for each read, side by side | Not built. A page miss reorders them, so a later command could see an earlier state. Each would also claim `\Recent` |
| Merge equal STOREs into one | Not built. RFC 7162 wants a MODSEQ for each |
| A call for each change, chained at the active | Not built. It would cover every kind of change. But each is overtaken by the one before, so it needs new rules for late changes and for failover |
| **One call for a run of commands of one kind** | Chosen. It sees one moment, and has one receipt, so failover needs no new rule |

| run | most commands | ends at |
|---|--:|---|
| STATUS | 256 | |
| FETCH | 128 | other items, `*`, `$`, CHANGEDSINCE, setting `\Seen`, or a full reply |
| STORE | 64 | a message named twice, `*`, `$`, UNCHANGEDSINCE, or 128 messages |
| UID COPY, UID MOVE | 32 | another target, a lower UID, `*`, `$`, or 128 messages |
| APPEND | 32 | another folder, a message that has not all arrived or is binary, MULTIAPPEND, or about 256 KiB |

Other commands still go one by one. If another session has changed the folder, a run's first STORE reports the flags of all,
even of silent ones: that change may hide behind any of them.

A long FETCH, or a long message, keeps one call in flight (`imap::read_ahead`). It begins only once the client has taken a reply, and only with memory to spare.
The first version began at once, and a test showed that a client which never reads then cost a further megabyte.

**Measured** as in [reads-in-one-round-trip.md](reads-in-one-round-trip.md), with the same caution. The gains were not measured apart: the rows of reads include that change's.

| | floor, in round trips | before | after |
|---|--:|--:|--:|
| 200 STATUS | 1 | 1.8 s | 5.6 ms |
| 200 STORE | 2, and 8 as built | 2.0 s | 45 ms |
| 200 FETCH of bodies | 1, and one a MiB as built | 2.1 s | 182 ms |
| The flags of 102,400 messages | | 683 ms | 364 ms |
| One FETCH of 1,000 bodies | | 1.4 s | 787 ms |

**Left.** A download still takes a round trip for each MiB. More calls in flight would need to know where each reply ends.

**Copies and wake-ups** were only profiled: `perf` over three nodes, in `candor-bench mix basic --rate 1500` on a busy machine. `memmove` took 4.3% of the processor time, and
`finish_task_switch` 6.6%. So fewer copies can gain little. Nothing was changed, and why reads wait behind deliveries was not found.

## APPEND, COPY and MOVE

One merged `Copy` or MULTIAPPEND would have needed no new frame. But its commands would share a MODSEQ, and so be answered otherwise than one by one. So level 4 has `AppendEach` and `CopyEach`.
On a quiet machine, 200 pipelined APPEND of two bytes take 59 to 61 ms, and 200 UID COPY 58 to 61. That is 20 round trips, where one by one needs at least 400. 200 STATUS take 4.4 to 4.7 ms.

**A loss in the first version,** which the test with mbsync found before it was merged. An account's first change gives it a tree. Each append of the run opened the mailbox from the listing as it was before,
so each made a new tree, and only the last message stayed. The property test had begun with mail. A listing now serves one opening, and a run whose UIDs are not adjacent is undone.
