# One log a copy, or one a disk

**Problem.** A server of the fleet holds 48 copies. Each sees too few changes to group them, so nearly every change costs
a write and a sync on each of three disks. One log for the whole disk would let them share.

**Options.**

- *A ring for each copy,* as in `log-ring.md`.
- *One file for the disk* (`69fcdb4`). Beneath the stores, the host gathers the log writes of all copies into one write
  and one sync, one at a time. The rings are not written at all: reads find their blocks through an index. This is the
  shared log at its cheapest. It leaves out recovery (the index is in memory alone, so a restart loses the logs), saving
  that index, and any care that the file's next lap spares what a quiet or lagging copy still needs. Against itself, it
  keeps each copy's padding to a whole block.

**Numbers.** Three runs of 4 s each, in pairs, with 64 clients and data that fits the cache, over io_uring. Other work
shared the machine and its disk, so compare within a pair. Syncs are summed over the three nodes.

| databases, mix | log | syncs a change | operations per core-second | delivery, p50 ms |
|---|---|---|---|---|
| 6, basic | a copy | 0.75, 0.74, 0.97 | 1,092, 1,260, 1,786 | 39, 30, 15 |
| | a disk | 0.21, 0.25, 0.40 | 1,105, 1,349, 1,848 | 42, 27, 15 |
| 6, provider | a copy | 1.4, 1.1, 1.6 | 3,489, 4,186, 4,991 | 20, 21, 10 |
| | a disk | 0.49, 0.34, 0.61 | 4,211, 3,350, 5,146 | 18, 36, 14 |
| 48, basic | a copy | 2.4, 2.4, 2.5 | 1,245, 906, 1,351 | 21, 38, 25 |
| | a disk | 0.30, 0.20, 0.26 | 1,075, 994, 1,699 | 26, 41, 21 |
| 48, provider | a copy | 3.0, 2.9, 3.3 | 3,777, 5,238, 4,371 | 20, 9, 13 |
| | a disk | 0.69, 0.83, 0.76 | 4,335, 5,282, 4,588 | 12, 10, 17 |

With a thread for each log in place of io_uring, and 48 databases, the shared log led by 4 to 29% in four pairs.

**Chosen: a log a copy.** The shared log does what it should: a third of the syncs with 6 databases, and a quarter to
a tenth with 48. But that buys about 3% of CPU with 6 and 7% with 48 (medians of the pairs), which is inside the noise,
and no latency. Against that:

- One lost or misdirected write would make a hole in every database that shared it, and one hung or failed sync would
  stop all 48 copies. Today a fault in a log is one copy's, and the same bytes lie at the same place on its peers.
- Which block is whose would be more state that a disk can lose. `log-ring.md` chose the ring to have none.
- A busy database would push a quiet one's history out, and rebuilding a lost page needs that history.

**When to look again.** On a disk whose syncs are slow or rationed, a tenth of the syncs would decide the matter.

**A wrong guess.** We expected the shared log to lose on the numbers too. It is slightly ahead, and loses on risk.
