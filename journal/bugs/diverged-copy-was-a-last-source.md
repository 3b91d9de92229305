# A diverged copy was set aside though it alone had a page

**Found by** the simulator: `forced`, seed 27,005,080, on ca4d6e9. Two disks lost the same page writes, all nodes lost power, and the operator forced the
database on without the third. That one came back with an opening record of its own, and was set aside at once. Moments later the others found six
pages missing, which only `set-aside/` had.

**Cause.** The active let a diverged copy go when no page was pending. That says only that no damage has been met yet. A moved copy had
[the same bug](moved-copy-was-a-last-source.md).

**Fix** (`replica::active::diverged`). The active first reads every page, in the background. The minute in which the diverged copy may supply
what is missing counts from the end of that.

**Test.** `a_diverged_copy_supplies_a_page_that_nobody_had_missed`.

**Cost.** One read of the database before the new copy is seeded, and two copies for that much longer. A failover, or a restart of the diverged copy, begins it again.

**Two gaps were left**, and are closed by [reading what was set aside](repair-did-not-read-what-was-set-aside.md): the copy goes unread if the active cannot publish
its epoch within a second, and [a disk's cache can answer the read-back](supplied-page-was-not-read-back.md).

**Wrong guesses.** The first fix always waited for the reading. With both other copies diverged it never began, and the database stayed down: seed 27,006,067,
and `a_diverged_copy_makes_way_if_the_database_cannot_come_online_without_its_node`. The first test passed without the fix, since the new copy was fed the page from a ring that had not yet lapped.
