# Log that outlives the ring

**Problem.** The ring was the only history, and a review lost mail with it in two ways.

- Read-back gave up after three lost repairs or ten seconds, so that one page would not stop a database. Two disks that
  never take one page, and a third node down, lost a message for good.
- A cache can answer the read-back and fail later. With the third node away, a 256 MiB ring lapped in seconds, and 47 of
  82 sampled messages were gone.

Pages written by a seed or a repair were not read back at all.

**Options.** Only the last was built; the others failed on paper.

| option | why not |
|---|---|
| Hold the ring until the page is right, or the third copy is back | One bad block or one dead node stops the database within a lap |
| A larger ring | It is paid for always, by all 48 copies, and still laps in minutes when a queue drains |
| The log as a chain of files, kept by not deleting them | No copying, but every commit would write to a growing file, and the log's place would be state that a disk can lose ([log-ring.md](log-ring.md)) |
| **Copy what must stay to immutable segments** | Chosen. It costs nothing while three copies are sound |

**One rule for ring and segments.** Log is dropped only straight after each page that it changed has been read right
from this disk. For the ring, the other way out is a segment. So a segment needs no saved state about why it is kept:
after a restart it is simply read back again before it goes. Its range is in its name, and every record checks itself, so
no bad block spoils more than its own records.

**Two reasons to keep** (`replica/src/repair/retention.rs`). A *last source* is kept whatever it takes, and if it cannot
be, new mail gets "try again". A *precaution* is kept while another copy is not sound, in a quarter of the disk
(`kept_log_percent`), and gives way to mail when less than 5% is left. The oldest goes first, since a cache loses the newest writes.

**Sound** means that a copy has each page, or the log to write it again. The first idea was "has no bad page". But a disk
that loses 1% of its writes always has one, and all three copies would then copy all their log just when the wait matters most.

**A busy page that a disk never takes** would pin every segment. So up to 256 such pages are kept in memory, and saved in
a segment of images when room is short. The image then stands in for the log.

**A returning copy is still seeded**, not fed from the segments. A seed makes it an acker at once, and hours of log would not.

**Measured.** The second script above (820 messages of 1 MB, at 221 MiB/s) now loses none: 41,044 pages are rebuilt on each
liar. [past-runs.md](past-runs.md) has the cost with a node down.

**What went wrong on the way.**

- A read-back of a repair that was not synced proves nothing, even on an honest disk: a power cut may undo it. Repairs are
  now synced first.
- A copy whose disk never takes a page was no source for it. It answered "damaged", rebuilt the page, lost the write, and
  answered "damaged" again. Waiting for its own repair was too slow with 1,100 such pages (488 were still missing after two minutes), since two
  such copies waited for each other. It now rebuilds the page for the answer.
- A returning copy kept a precaution for its own sake, which slowed its catching up. Only the *other* two copies count.
- The simulation's random rot never needed a rotten image as the base of a rebuild, in 400 seeds. It took a fault aimed at
  an old page that has just changed; then 7 seeds of 400 notice when that is switched off.

**Scrubbing** compares each chunk with a hash in the segment's trailer. Parsing the records would need no hashes, but a segment
may start inside a record or have the ring's holes, and the disk would be blamed for those. The log is synced before the
trailer is written, which tells a crash from rot, and costs one more sync for each segment.

**Left out.** Damaged segments were at first not [refilled](bugs/damaged-segments-were-not-refilled.md). A hole in the ring that no peer fills in time is copied as a hole.
A review found four more gaps: [last-sources-slipped-through.md](bugs/last-sources-slipped-through.md).

**On a saturated disk** the copying and a seed held each other up. The seed yielded to mail, so the copy stayed unsound, so all
three went on copying their log. In `large_messages_in_flight`, beside the rest of the suite, a copy was still seeding after
60 s. A seed now keeps 96 pages in flight however slow the disk is.

That test also saw a failover of 5.4 s, against its limit of 3 s. Three copies of the test on one disk show it at will, and a
count of each node's I/O by file gave the cause. A copy writes a segment one chunk at a time, and each chunk queued behind all
the page writes of six databases: 250 to 900 ms for a write that takes 25. The rings filled, and no log was written for seconds.

| three tests at once, 110 s | kills done | median, worst failover |
|---|--:|---|
| Segment writes in arrival order | 6 | 2.8 s, 5.5 s |
| In a queue of their own, and a copy that is catching up counted as sound | 3 in 70 s | 1.7 s, 1.9 s; but no returning copy ever caught up |
| **In the pages' queue, at its front** | 12 | 2.1 s, 4.2 s |

The queue of their own failed, probably because the shared queue is also what holds the two survivors to half speed, so that the third
can catch up. The first guess, that the ring is read twice, is a seventh of the I/O and was not the stall. What is left is
the price of I9 on a disk that is overloaded threefold: with a node down a byte is moved seven times on each copy, not three.
Without segments (78fa4cc) the worst was 1.7 s. These are single runs. At that overload one returning copy in twelve still took
over 60 s to catch up, because the active writes as fast as it does.

In two later runs of the whole suite, one variant of that test failed each time, with 3.2 and 4.8 s. In the latter every database had its
new active within 0.8 s. Then all six began to keep log, and the first 3 MB message took the rest of the time:
[failover-was-slow-on-a-saturated-disk.md](bugs/failover-was-slow-on-a-saturated-disk.md).
