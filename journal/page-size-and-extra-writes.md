# Page size, and the writes beside the bodies

**Problem.** The basic mix wrote 165 kB an operation, of which 140 were bodies, written six times. Counters in a
scratch build gave the rest. All figures are for one operation over three copies, on a busy machine: the bytes and
requests repeat within a few percent, the CPU only within 10%.

| kB written | before | with packed bodies and the changes below |
|---|--:|--:|
| bodies in the log, and again in pages | 139.8 | 84.6 |
| index pages, at each checkpoint | 13.0 | 9.6 |
| zeros in a body's last page | 6.7 | 6.1 |
| the log's last block, written again | 3.5 | 2.1 |
| index changes and headers in the log | 2.2 | 2.1 |
| maps and roots | 0.0 | 0.0 |
| requests: page writes, read-back, reads in order to write | 1.29, 0.80, 0.09 | 0.69, 0.50, 0.06 |

## Page size

| pages | kB written | kB read | page writes | read-back reads | operations per core-second | map of 200 GB |
|---|--:|--:|--:|--:|--:|--:|
| 8 KiB (`a7cddd0`) | 103, 99 | 57, 58 | 0.94 | 0.67 | 732, 737 | 195 MB |
| **16 KiB** | 106, 105 | 61, 62 | 0.70 | 0.51 | 768, 826 | 98 MB |
| 32 KiB (`000cc1d`) | 121, 113 | 73, 61 | 0.56 | 0.35 | 784, 748 | 49 MB |

**Chosen: 16 KiB stays.** Half the size saves 4% of the bytes, for a third more requests and twice the map: 9.4 GB on
a server with 48 copies. Twice the size writes 11% more. The two prototypes change two constants. They ran the
benchmark, but not the tests, and limits that are counted in pages were not adjusted.

## What was cut

These were counted on three copies in one process, with a workload like the mix.

- **A short last page split its body's write.** It passed for a small edit, and waited for the checkpoint. Now every
  fresh page is written at once: 0.82 page writes in place of 1.09, for 0.5 kB more.
- **Writing a page counted as using it,** so every long body pushed index pages and short bodies out of the cache. Now
  a record of over 128 KiB must be read to stay. Reads that a client waits for fell from 0.19 to 0.15, and grew from 14
  to 16 kB. The price is that the first fetch of a long message more often goes to the disk.
- **A checkpoint could stop writers on a slow disk.** It had 8 requests in flight, one for each scattered page, and
  bodies queued behind them until the backlog was full. Read-back had the same flaw. Both now hurry once they are
  late. In `tests/store/pacing.rs` the old pace makes a writer wait in round 97, and the new one never. No writer waited
  for either in nine runs of the mix. A log write takes a few milliseconds longer during a checkpoint.

## What was left

- **The ring of `candor dev` stays at 64 MiB.** At 128 MiB checkpoints are as far apart as in a real cluster, which
  saves 3 kB, 0.14 writes and 0.22 reads. But the files would grow for twice as long.
- **Checkpoints 64 MiB apart** save 3 kB more, but double the log that a restart holds in memory. A real database
  reaches its minute before that.
- Batches of 64 pages in place of 32 save 0.03 writes. Keeping index pages together was not built: it merges writes
  only where most mailboxes change between two checkpoints, as in a benchmark.

**Wrong guesses.** Comparing pages, decoding changes twice and freezing the map looked costly, and each takes 0.3% of
the CPU or less. The store's fifth of the profile was mostly the first touch of cold memory, and checksums. A hash table
for the backlog, and less zeroing, address about 1.5%, which no run here can resolve.
