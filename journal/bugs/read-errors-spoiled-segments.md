# Read errors made segments useless

**What broke.** With the third node away, saved mail ended in quarantine for good, though the bytes were on the disks.

**Found** by reading the code. Each case has a scenario in `cluster_scenarios/last_sources.rs`.

| cause | fix |
|---|---|
| A precaution skipped unreadable blocks at its first try. Half a second of read errors gave a segment of zeros, and the ring went on | It is tried again until the read-back is late, and is saved with holes only once it is known to be no last source |
| Any 20 failed writes, also for a full disk, let a last source be saved with holes at its first read error | Only failed reads of the ring count |
| Saved images were read in one request, so one bad block lost up to 256 | The read goes around bad blocks |
| One bad block made the copy read 2 MiB block by block, and writers waited for that (87 ms in the simulation) | A failed read is tried again in halves |

**Left.** An image that stayed unreadable for the 20 seconds of a start is kept, but is read again only at the next start.
