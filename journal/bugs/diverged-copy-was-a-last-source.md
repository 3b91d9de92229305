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

**Not covered.** If no other copy has let the active publish its epoch within a second, the diverged one is still set aside unasked, since the database needs
its node. And the active does not wait until a page that it took from the diverged copy has been read back.

**Wrong guesses.** The first fix always waited for the reading. With both other copies diverged it never began, and the database stayed down: seed 27,006,067,
which has no scripted test. The first test passed without the fix, since the new copy was fed the page from a ring that had not yet lapped.
