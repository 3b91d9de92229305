# A search of the archive stopped early, and counted as its last word

**Found by** reading [the wait for final answers](mail-was-given-up-for-an-answer-that-was-not-final.md), and shown on the archive alone. A search said that the archive lacked a page which it had.
That word is what `--accept-data-loss` waits for.

**Cause.** It tried only the three newest page sets, which mostly share their packs. And it stopped after 64 MiB of changes, without saying so.

**Fix** (`read/find.rs`). Every older whole set is tried too. A search that has met too many changes proves no loss.

**Tests.** `a_page_is_found_that_only_an_old_set_can_supply`, `a_search_that_meets_too_many_changes_proves_no_loss`.

**Cost.** While a page is lost for good, each round of its repair looks at every whole set: 30 or more by default. That was not measured.
A page that needs [too many changes](busy-page-was-not-found-in-the-archive.md) is not repaired from the archive, and neither it nor those that are asked for with it can be given up.

**Fixed.** Older sets that lack a page, or are partial, were still not tried: one lost page causes 144 of them a day, and a search every few seconds.
Now they come last, and are tried if an index names a better version than the search has. The node remembers each set that had none, unless it was damaged
(`a_page_is_found_that_only_an_old_set_with_a_hole_can_supply`, `old_sets_that_lack_a_lost_page_are_not_read_at_every_search`).
The first search for a lost page reads two objects of each such set, and every search reads the damaged ones again. The memory takes about 3 MiB at most.
