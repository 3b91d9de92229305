# The flush map: a full version for each page

**Problem.** After a lost write, the old page is whole and its checksum is right. Something outside
the page must say which version to expect, at no extra read and almost no extra writes.

**Chosen.** Each page's last log position, 8 bytes, in memory. On disk it is a snapshot and a
hash-chained delta for each checkpoint; a new snapshot starts when the deltas pass half its size.
The map is a function of the log, and every log record carries its digest. So a map that is old
or wrong is brought forward or refused, and no entry is ever "unknown".

## What each design misses

`cargo bench -p candor-store --bench lost_writes`: stale reads in 100 seeded trials, after a restart.

| lost | 2-bit map (ESE) | checksum in the parent (ZFS, TigerBeetle) | flush map |
|---|--:|--:|--:|
| 1, 2, 4, 5, 7 or 8 writes in a row | 0 | 0 | 0 |
| 3 or 6 writes in a row | 100 | 0 | 0 |
| a write, and the map or parent is corrupt | 100 | 0 | 0 |
| a write, with that of the map or parent | 100 | 0 | 0 |
| those and the root | 100 | 100 | 0 |
| the whole disk, log too | 100 | 100 | 100 |

The last column is the real store. The others are small models of the check alone, without a log.
Our zero in the fifth row comes from the log, and a system with parent checksums and a log could do
the same. Only another copy can notice the last row.

**Two bits** would take 3 MB instead of 98 MB. But three rotating tags come round, an unreadable
entry accepts anything, and a tag can't prove that a replica's patch is the right version.

**Parent checksums** catch as much as we do, and need no map in memory. But each changed page
changes all its ancestors. Extra page writes, counted on real trees (`--bench tree_costs`):

| tree | flag changes a checkpoint | extra |
|---|--:|--:|
| one mailbox, 213 messages | 1 | 100% |
| one mailbox, 100,000 messages | 1 | 200% |
| one mailbox, 100,000 messages | 100 | 3.1% |
| 12,500 mailboxes in one tree | 1,860 | 2.2% |

So they are cheap in a shared tree, and dear in a tree for each mailbox, where a lone change is the
usual case: we assume, at peak, about 1,500 changes a minute over 12,500 mailboxes. (With
deliveries, the shared tree needed only 0.05%. That flatters it: it was loaded full, so splits
changed most branches anyway.) What counts more is what they can't cover:

- A page with no parent: bitmaps, roots, and freed pages. Each would need a pointer structure.
- A page below a damaged parent. It can be neither checked nor patched until the parent is.
- Scrubbing, seeding and patching by page number. They would have to understand the trees.

## What it costs

`cargo bench -p candor-store --bench flush_map`: a 200 GB copy (12.2 M pages), default configuration,
62 page writes a second of simulated time, from just after one snapshot through the next.

| | a version a page, half bodies | a version a page, all scattered | a version a body, half bodies | target |
|---|--:|--:|--:|--:|
| the cycle | 41 h | 23 h | 8 h | |
| map and root: extra bytes | 0.095% | 0.187% | 0.146% | < 1% |
| map and root: extra write requests | 0.100% | 0.068% | 0.111% | < 1% |
| *instead, in place, 16 KiB map pages: bytes* | 50% | 74% | 50% | |
| *instead, in place, 4 KiB blocks* | 14% | 23% | 14% | |
| *instead, 2 bits in place, 8 KiB map pages* | 5% | 5% | 5% | |
| snapshot and deltas at their largest | 151 MB | 151 MB | 30 MB | |
| loading them, slowest of three | 0.97 s | 0.79 s | 0.35 s | < 2 s |
| resident memory gained, map loaded | 98.5 MB | 98.5 MB | 98.5 MB | 100 MB |
| its peak during the load | 98.9 MB | 98.7 MB | 98.7 MB | 100 MB |
| its peak once the log is replayed too | 132 MB | 102 MB | 132 MB | |

Updating in place loses because scattered writes rarely share a map page within one checkpoint.
The estimates beforehand were 0.15%, and 43% in place.

16,384 cold page reads took 16,384 disk reads, and none of map, root or log. Checking a page and
caching it took 1.9 µs, against 50 µs to read it. A random lookup in the full map averages 30 ns.

**What is real.** The store writes all 12.2 M pages, but the disk discards them, and only the
measured bodies have full contents. Log, map and root are kept in memory, and copied to real files to
be loaded by a fresh process with direct I/O. That was a shared Xeon virtual machine, whose host may
have cached the files; a disk must deliver 151 MB in about a second to match it. The log is aged by
34 GB first, so that versions take six bytes on disk; beyond 4.4 TB they take seven. The in-place
rows are counted from the same page writes.

## Wrong guesses

- We counted only the map's own 97.7 MB. The first run peaked at 108 MB and kept 100.0 MB, because
  of 4 MiB reads and large frames. With 256 KiB reads and frames a quarter the size it fits, and
  loads as fast.
- We expected bodies, whose pages share a version, to shrink the map. They do on disk, by five
  times. In memory it is a flat array, so the typical copy costs as much as the worst: 4.7 GB for a
  server's 48 copies.
