# Where events are kept

## The problem

No delivery, login or expunge left a line anywhere, so "where is my mail?" and "who deleted it?" had no answer. An answer must come from any node,
survive restarts, and end with its account. It may not delay mail, or cost over 3% of the CPU.

## Options

Only the last was built. The figures for the others are estimates.

| option | for | against |
|---|---|---|
| In the account's own pages | Replicated, exact, and erased with the account | Each login becomes a replicated write. Three copies of about 300 B an event. Nothing is recorded while the database is away, which is when people ask |
| Plain files on each node, scanned | Simple | 1 GiB holds 3 million events, and each question reads all of it on 150 nodes |
| A file for each hash of accounts | A question reads a 64th | 64 appends for each batch, and batches too small to compress |
| One open file, sealed at 8 MiB: sorted by account, in zstd blocks of 32 KiB | One append a batch. Two reads a sealed file. An erasure rewrites one block a file | Not replicated |

`cargo run --release -p candor-recorder --example measure -- FOLDER 22000000`, with uneven deliveries to 200,000 accounts. One run, on a machine
with a load of 140 on 32 cores, with the files in the page cache:

| | |
|---|---|
| On disk at the bound of 1 GiB | 1,065,467,315 bytes in 846 files |
| The newest 100 of the busiest account | 62 ms |
| All 14 of a quiet account, or none of an unknown one | 55 ms, 56 ms |
| Erasing the quiet account | 124 ms |
| CPU an event, with making it up | 3 µs |

A cold search reads about 1,700 places. That was not timed.

## Cost

A session serializes its event once, and copies it into each sink's queue. Sinks wake every 100 ms at most. The node's log queue was not used,
since its callers wait for their line, and events would crowd out warnings.

Shares of three nodes' samples in `perf record`, for 12 s of `candor-bench mix MIX --rate 2000`, on tmpfs and an overloaded machine:

| | `provider` | `basic`, which fell behind |
|---|--:|--:|
| The sinks' threads, with their system calls | 0.73% | 0.66% |
| Events, JSON and timings in the sessions, by symbol | 0.48% | 0.31% |
| All formatting and reading of clocks, of which events cause a part | 0.77% | 0.60% |

That is 1 to 2%, without the sessions' copying and allocating. A build that records nothing (5feffca2) was also compared, in four alternating closed loops of 7 s
on a machine of their own. Its noise is far above 3%, so it settles nothing. Operations a core-second:

| | without | with |
|---|---|---|
| `provider` | 3224, 2592, 2523, 3426 | 3505, 3415, 2517, 2947 |
| `basic` | 1354, 1184, 1177, 1095 | 1309, 1264, 1537, 1071 |

The three nodes together took 12 to 15 MiB more memory in `basic`, and 12 to 142 MiB more in `provider`, where faster runs also filled more cache.

## Exact UIDs

The first plan was to read an expunge's UIDs from the news that comes with its answer. That news also has other sessions' expunges, so the event
would blame the wrong client. From level 4 on, the answer and its receipt have the set. A filing's has its UIDs.

## Erasing

A key for each account, destroyed with it, would need that key at every event, and would undo compression. So blocks are overwritten in place.
The deleting node keeps the order until every node has obeyed. It sends an age and not a time, so that a wrong clock erases neither too much nor too little.
The operators' own events stay: otherwise deleting an account would hide who did it.

## The last login

The history cannot answer for a page of accounts: 55 ms each on every node, and nothing older than it keeps. A table on each node would need all
30 million accounts, and would go with its disk. So the day is kept in the account, and written some minutes later, if it is news.

## What went wrong

- The id first followed `with LMTP` on its line of `Received`. `test_tls` matches that line's end, so other programs may. It moved to the next line.
- The open file was not synced, since events seemed not worth it. `test_power.AtRest` holds that a node at rest loses nothing in a power cut, and failed.
  Now it is synced 200 ms after events pause, and otherwise every 5 s.
- The histogram's last bucket was printed as 1.8e308 and not `+Inf`. Every test passed, and Prometheus gave no percentile. Only firing the alert on really slow disks showed it.
