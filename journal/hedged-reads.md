# Asking a peer when a read is late

**Problem.** A disk that is slow now and then is never suspected, and rightly keeps its actives. But a call reads several
pages, so a few slow reads in a hundred set the p99. Any copy's page can be verified (I8), so nobody needs to wait for this one.

**Built** (`replica::repair::hedge`). When a client has waited for a read for three times the disk's median, and at least 10 ms, a
peer is asked too, and later the other. The first right image goes to the waiting jobs and the cache. Nothing is written or
recorded. The local read goes on and is checked as usual, so a lie is still found. Ten reads earn one hedge, and 32 may be saved up.
`exact_patches = false` switches it off. The metrics are `candor_hedged_reads_total` and `candor_hedged_pages_total`.

    candor-bench mix basic --fault slow-pages --rate 1500 --seconds 10 --data-mib 512 --cache-mib 32

On one node, 2% of the calls to page files take 50 to 100 ms. Three runs each, in turn:

| | p99 on that node's databases, ms | p99.9 of all opens, ms | operations per core-second | kB read for each |
|---|---|---|---|---|
| Without (61d0f00) | 67, 8, 62 | 99, 95, 83 | 679, 786, 793 | 120, 124, 121 |
| **With** | 12, 11, 8 | 17, 22, 15 | 747, 712, 811 | 119, 120, 123 |

It pays, and its cost is within the noise, so it stays.

**Rejected on paper.** A fixed delay would hedge half the reads of a spinning disk. The 95th percentile, which is the usual choice, moves
to the slow reads as soon as they are more than one in twenty, just when hedging is wanted.

**It does not help** a disk that stalls altogether. The budget is soon spent, and commits need that disk anyway: that takes a switchover.
