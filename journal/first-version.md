# The first working version

Commit **1d81ed6** is the first version that does the main job from start to finish: three processes
save mail over LMTP, serve it over IMAP, and fail over without losing any. Measure later versions
against it. Nothing in it has been tuned.

From `scripts/test` on that commit, on one 32-core machine with all the tests running side by side:

| | |
|---|---|
| mail again after kill -9 of an active | 0.04 to 0.3 s; up to 0.95 s in a flood of 3 MB messages |
| mail again after SIGSTOP of an active | 1.05 to 1.2 s, of which 1 s is the silence that counts as death |
| peak memory of the nodes, 20 clients with 50 MB messages, 32 MiB cache | 315, 252 and 279 MB |
| `candor dev --users 100000` | ready in 0.3 s |
| page file, 13 MB delivered and expunged eight times | 13.7 MB, then flat at 21.8 MB |

Known costs, left for when there is a benchmark to judge them by:

- Every read waits for a round trip to a passive.
- Every body is written twice on each copy, uncompressed, and once for each recipient.
- A node that only replays still peaked at 252 MB with a 32 MiB cache. Six copies' windows, tails and
  backlogs allow about 200 MB; how much of it is that, and how much the allocator, was not measured.
