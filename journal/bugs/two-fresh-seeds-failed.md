# Two fresh seeds of the simulator failed

**Found by** a run of fresh seeds.

**What broke.** `moving` with seed 2027011008576 finds an allocated page without an owner. `forced` with seed 2027011010914 never goes quiet, though all three copies are caught up and alike.

**Cause.** In the first, the root of the quarantine's list is lost on every disk, and the record that breaks the rule writes only that page. By reading, the active cuts it out while it loads the list. That leaves the list's other pages allocated, as making a page anew always does, but this path does not report it. So the log does not say so, and the simulator does not allow the leak. The second is unexplained.

**Fix.** For the first: it is the recheck of lost pages, not the loading, that overwrites the root. It now reports the page as made anew.
With that change alone, the first seed passes at commit 87ccc045. The second still fails there: nothing is logged in the 40 s after a copy was set aside and seeded.

**Cost.** The first leaks the list's few pages, and no mail.

**Tests.** Those seeds, given to the simulator's examples with `--seed`, at that commit. Later changes have given both another course.
