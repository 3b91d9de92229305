# A restore fell back to a timeline that was given up

**Found by** a review of 509fc70.

**What broke.** Until the first page set after a forcing had ended, restores silently lacked all mail since. And if that set came
from a clock that was behind, pruning deleted the earlier timeline.

**Cause.** A timeline without a set of that time was passed over. Pruning believed the set's name.

**Fix.** A new timeline's log is uploaded from its opening, or from where the old one's archived log ends, if that is earlier. A
restore replays it over the old timeline's set and log. If they do not join, it refuses, and names the last time that it can give.
An earlier timeline goes only when the set is old by the archive's clock too.

**Tests.** In `tests/times.rs`: `the_time_between_a_forcing_and_the_next_page_set_is_restored`, and the three after it.

**Cost.** None, but two forcings with no page set in between are refused, not joined.
