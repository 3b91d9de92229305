# A removed copy kept its share of the kept log

**What broke.** After a copy with segments had moved away or been set aside, its node counted them until it restarted. Its other
copies then gave up log that I9 promises to keep.

**Found by** review.

**Cause.** Only a running copy told the pacer of its segments.

**Fix.** `Pacer::withdraw` clears that count along with the space gauge's. It costs nothing.

**Test.** `a_copy_that_has_gone_has_no_share_of_the_kept_log`.
