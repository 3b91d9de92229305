# A renamed folder could still pass for a transferred one

**Found by** the developer, by reading [the last fix](rename-misjudged-a-transferred-uidvalidity.md). A migrated folder left its name, and another with the same UIDVALIDITY took that name and kept the value.
So a name, UIDVALIDITY and UID meant two messages. Beyond 4,096 names it happened to a folder that was made here, and to a migrated one whose rename seemed to undo an earlier one.
With fewer it happened if a second migrated folder had had the name in between. And in an account whose ids lie [beyond the clock](uidvalidity-beyond-the-clock-came-back.md), renaming there and back raised the value without need, and a migrated folder lowered that of the name which it took.

**Cause.** An equal value, or a rename the other way, was taken for the same folder coming back. Ids beyond the clock were not recorded at all.

**Fix** (`model/vacated.rs`). Where a transferred folder may have had the name, only the folder that the name's key names keeps an equal value. The key now also names a folder whose id is beyond the clock.

**Tests.** `a_folder_that_was_made_here_does_not_pass_for_a_transferred_one`, `nor_does_a_transferred_one_that_seems_to_undo_a_rename`, `beyond_the_clocks_too_a_rename_raises_only_what_would_fall`.

**Cost.** Beyond 4,096 names, in an account where a migrated folder was ever deleted or renamed, a folder that returns to its name gets a new value. No format changed.
A name that 150d936 recorded in an account beyond the clock raises the next folder once.
