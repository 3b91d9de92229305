# One sync on each disk

**The problem.** With [a file outside the copies](a-file-outside-the-copies.md), a delivery made 6.6 to 7.1 syncs over all nodes, and eight nodes on one disk took 4 to 8 s for a save. The design explained four syncs.

**The outcome.** The hedges' pace and the new way to write are in use. The twin's replacement is built and [switched off](#why-the-twin-stays), so both aims are missed.

## Where the others went

The calls of one run were sorted by their paths: eight nodes, 16 databases, 20 deliveries a second, on a crowded machine, about 260 deliveries.

| syncs for a delivery | |
|---|--:|
| Logs and twins | 3.1 |
| The active's own `stand-in/` | 1.0 |
| Hedges to stand-ins | 1.7 |
| Emptying those files, and saving their positions | 0.9 and 0.9 |
| Events and the coordinator, which do not grow with the rate | 0.7 |
| Folders | 0.02 |

So hedges were the cause, and each cost up to three syncs. A third disk was late after a fixed 5 ms. Once all disks have queues, that holds for most groups, and each hedge lengthens the queues.

## What was built

| part | how |
|---|---|
| Hedges follow the first acker | Every limit grows by twice what that acker took beyond 5 ms for the same log: `third_disk::lateness::Pace`. One slow disk is hedged as soon as ever. Log is also sent again no sooner |
| The files are written like a log | They stay open and use direct I/O. A busy database's file keeps its blocks when it is emptied, and emptying needs no sync |
| `stand-in/` takes the place of the active's twin | `TwinUse::Elsewhere`. The active writes its log unsynced, and a record is durable once its node has synced it there |

With the last part each disk syncs one file, and each another kind: `stand-in/`, `twin` and `log`. So any one disk may still die while any one kind is destroyed.

- If `stand-in/` is 5 ms behind the first acker, refuses or is full, the twin takes the record after all.
- A start reads `stand-in/`, or a power cut would look like a lie of the disk. It takes only records of the epoch that the root names as its own. Others may be a stand-in's, and the ring may have no room for them.
  So an epoch uses the twin until its first checkpoint.
- A leader that steps down syncs its log before it acknowledges anything, since the next one then lets those files go.
  After a forcing the next one may not know this copy at all. So a node keeps the files until its copy has opened, and a set-aside copy has its whole log. That part is in `host`, and has no test.

## Why the twin stays

No reply waits for the passive's twin, which lacks what came while it was being replaced. So with only that twin, destroying every `log` and `stand-in/` can lose mail that is kept today.
We first took that for too narrow to matter. Then two tests of `test_twin_errors` did just that on a busy machine, and their database waited for good. That twin's gap is the likely cause, and was not traced.
The switch is `DO_OWN_FILES_REPLACE_TWIN`. To turn it on, a passive must say in its acknowledgement whether its twin has the record. Commit 640ebaa4 has the scenarios and tests for it, and some older scenarios then need adapting.

## What each part gains

A quiet machine of 32 cores ran fb407777 and the new build by turns, three times each. A switch in the new build turned one part off at a time. No answer was wrong.

    candor-bench mix single --count-syncs --settle-seconds 2 --rate 40 --seconds 12 --data-mib 16 --users 300 --cache-mib 16 --scrubbing never --dev "--nodes 8 --databases 16"
    candor-bench fleet --nodes 8 --faults healthy --seconds 8

| build | syncs for a delivery | kB written | eight nodes on one disk, ms to save: median | p99 |
|---|--:|--:|--:|--:|
| Before | 6.1, 6.3, 6.3 | 544, 550, 545 | 4,800, 1,500, 5,300 | 8,700, 2,900, 7,000 |
| Only the new way to write the files | | | 4,100 | 7,100 |
| All but the hedges' pace | 5.5, 5.3, 5.6 | 528, 519, 534 | 1,700 | 5,300 |
| **All but the twin's replacement, as shipped** | **5.5, 5.5, 5.6** | **529, 523, 541** | **42** | **230** |
| All | 4.3, 4.8, 4.6 | 467, 489, 487 | 21, 46, 27 | 59, 2,400, 820 |

The pace is what ends the collapse. The twin's replacement saves one sync and 54 kB. The new way to write showed no gain in runs this short, whose files are all in their first round.
The rows with one figure had one run, so the 230 ms does not show that the twin is better. The new build's three counts ran side by side on one disk, and the old build's alone.

With all parts the bytes would meet their aim of 490 kB, and the syncs still miss theirs of 3.5. Of the 4.3 to 4.8:

| | syncs |
|---|--:|
| Log, twin and `stand-in/`, with hedges | 3.35 to 3.46 |
| Positions, and the folders of new files | 0.38 to 0.56 |
| The checkpoint that ends the run | 0.28 to 0.32 |
| Events and the coordinator | 0.31 to 0.42 |

The last three rows are mostly bound to time, and these runs had a twentieth of the fleet's rate. There is no count at the full rate, which `strace` cannot follow. On the shared disk the p99 is still far over 50 ms.

## Ways to write the file

One thread wrote 52 kB at a time and synced it, on ext4 on a loop device. Then 16 threads did so on the machine's disk, which has no journal, beside other work.

| way | writes and flushes, without a journal | with one | a second on the disk |
|---|--:|--:|--:|
| Appended through the cache, as before | 2 and 1 | 1 and 2, with 77 kB | 3,900; 4,100 |
| **Appended with direct I/O** | 2 and 1 | 1 and 2, with 78 kB | 7,700; 6,800 |
| Into reserved blocks, direct | 2 and 1 | 1 and 2, with 66 kB | 6,200; 4,500 |
| **Over written blocks, direct** | 1 and 1 | 1 and 1, with 53 kB | 6,400; 4,800 |

Reserving blocks saves no flush, so it was left out. That disk takes about 300 to 400 MB a second in any way, and eight nodes at their share write about as much. So bytes matter there as much as syncs.

## Not built

| option | why |
|---|---|
| One file for all of a node's databases | At 100 deliveries a second and 0.5 ms a sync, one in twenty would share a sync. It saves no bytes, and one database's log could not be erased by itself |
| No twin on the passive | It would meet the aim for bytes. But one dead disk and the destruction of every `log` would then lose mail, wherever the one other file lay |
