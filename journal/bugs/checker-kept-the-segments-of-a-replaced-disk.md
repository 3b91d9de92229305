# The checker kept the segments of a disk that was replaced

**Found by** the simulator: `moving`, seed 42,002,119, on 00efd9c2 with the simulator's change of 3e41345d: "last source given up". The verdict was false, and nothing was lost.

**Cause.** Node 0 lacked page 13, and rightly copied its log to a segment before the ring went over it. Its disk was then put back to a backup from before that,
which had the record in the ring and no such segment. The checker was not told, and still held that only the segment had the record.
The copy began the same segment again, under the same name, met a read error and removed the unfinished file. The checker took that for the deletion of the old one.
The copy had let nothing go.

**Fix** (`checks/sim`, `sources.rs` and `device.rs`). What the checker knows of a disk's log is backed up, put back and wiped with the disk.
That is stricter: a segment that had gone with a disk used to excuse the ring's going over its records. With the fix, that build passes the seed and ends with identical copies.

**Test.** `a_segment_that_went_with_a_rolled_back_disk_was_not_given_up`, on 8 seeds. With the old checker it fails with the same verdict.

**Wrong guesses.** The changes to retention, the flush map and the page states were suspected first. The first scenario passed with the old checker.
It fails only since its backup is taken just before the segment is written, and repair is off.
