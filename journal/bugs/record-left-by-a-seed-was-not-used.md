# A page was given up although a seeded copy still had its record

**Found by** the simulation `cluster`, seed 592 at that time: "needless loss". A page rotted on all three disks.

**Cause.** A seed makes a copy's log jump ahead, so older records stay in the part of the ring that it skipped. A rebuild took all
that is more than a lap old for overwritten, and never looked.

**Fix.** As a last resort a rebuild reads the record's place in the ring, and is tried whenever no known log lies there
(`a_record_that_a_seed_left_in_the_ring_rebuilds_a_page_that_rots_everywhere`). The record and the result are checked as ever.

**Cost.** One more small read in each round for some of the pages that no peer can give.
