# A restore fell back to a timeline that was given up

**What broke.** Until the first page set after a forcing had ended, restores silently lacked all mail since. And if that set came
from a clock that was behind, pruning deleted the earlier timeline.

**Cause.** A timeline without a set of that time was passed over. Pruning believed the set's name.

**Fix.** A new timeline's log is uploaded from its start. The earlier one is used only for a time that it has itself, or that is
known to lie before that start; otherwise the restore refuses, and names the last time that it can give. An earlier timeline goes
only when the set is old by the archive's clock too.

**Tests.** `a_timeline_that_was_given_up_stands_in_for_no_later_time`,
`a_first_set_from_a_clock_that_was_behind_prunes_no_timeline`.

**Cost.** That stretch is refused, not restored: the new log is not replayed over the old timeline's pages.
