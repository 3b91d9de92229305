# Two different holes in kept log lost a mailbox

**What broke.** Two caches lost their page writes while the third node was away, and each disk also spoiled one block of a segment.
Every record was whole on one of them, yet the mailbox stayed in quarantine for good.

**Found by** review, and shown with real processes.

**Cause.** A busy page needs every record since its last good image, and a rebuild read only its own copy's log.

**Fix.** Once a page has failed a whole round of sources, its copy asks the peers for each record that a rebuild lacked. They read it from
ring or segment. It is checked against the epochs like any old record, and kept in memory until nothing is pending.

**Cost.** Two new frames. A walk gets one record further for each try, about every six seconds, and a copy holds 8 MiB of them at most. So
this bridges spoiled blocks, but not a whole segment that is gone on each disk. The segments themselves stay as they are.

**Tests.** `a_borrowed_record_bridges_a_hole_in_the_chain`, `test_kept_log.Scrubbed.test_two_disks_with_different_holes_…`.
