# A joining copy stayed after a restore had undone its move

**Found by** the simulation `moving`, seed 9500514 at that time: "an old copy stays". That was one seed in about 1,500.

**Cause.** Only the joining node had saved the placement in which the move was closing. The coordinator was restored, and the three copies
went on with a lower number. The joining node took that record for an old one, so it kept its files. No mail was lost or held up.
A leaving node that had saved a reopening could be left in the same way.

**Fix** (`active/moving.rs`). The node shows its placement to the active. If two of that placement's copies, and two of its copies-to-be, are
in the record, and every copy echoes a probe, it can have no active of its own. The active then raises the record's number past it.
The node is dismissed as any other, so it is set aside if it has anything that the database lacks.

**Cost.** One new message. The copy stays until all three others answer.

**Test.** `a_joining_copy_goes_once_a_restore_has_undone_its_closing_move`. The model takes the step in its searches with a cancel and a restore.
