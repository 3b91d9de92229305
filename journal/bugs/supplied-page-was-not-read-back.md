# A diverged copy was set aside before the page that it supplied was read back

**Found by** a script for a gap in [an earlier fix](diverged-copy-was-a-last-source.md). The diverged copy supplied a page that both others had lost, and was set aside
at once. Their disks dropped that write too, and only `set-aside/` had the page.

**Cause.** A page stops being pending when its image arrives, before it is written.

**Fix** (`replica::active::diverged`). The active also waits until it has read back every page that it repaired. A page that its disk has lost twice does not count,
or the wait might never end. The store keeps the image of such a page.

**Test.** `a_diverged_copy_stays_until_the_page_that_it_supplied_is_read_back`.

**Cost.** After a repair, the new copy is seeded some 10 to 20 s later.

**A gap was left.** Any right read counts, even one that the disk's cache answers, and no longer wait would close that. So
[repair now reads what was set aside](repair-did-not-read-what-was-set-aside.md).

**Wrong guess.** That the read-back always comes 10 s after the repair. Other reads can confirm the page at once.
