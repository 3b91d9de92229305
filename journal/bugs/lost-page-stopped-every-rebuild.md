# One lost page stopped every rebuild

**Found by** review, with real processes. A database with a page that no copy had could not be moved or rebuilt. Its move kept its place among
those in motion, so sound databases waited too, and a lone active served nobody.

**Cause.** A joining copy had to have every page. The simulation knew, kept its disks from lying together in runs with moves, and skipped
its last checks when a move was stuck.

**Fix** (`replica::joining`). The active tells the joining copy which pages it has found no source for. If those are just the ones that the
joining copy has found none for, it joins without them. The old copy is then kept, and supplies them if it can:
[moved-copy-was-a-last-source.md](moved-copy-was-a-last-source.md).

**Tests.** `moves::a_lone_active_that_has_lost_a_page_rebuilds_and_the_old_copy_still_supplies_it`, and the next. In the simulation every move must now end.

**Cost.** One new message. Each move of such a database leaves its old files, until the page is found.
