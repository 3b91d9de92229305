# A paused active finished a move on an old word

**Found by** the simulator: `moving`, seed 28,000,229. An active paused while a move was closing. Its successor cancelled the move, the new copy was removed, and etcd went back unseen.
On waking, the old active put that empty node in the place of a whole copy. No mail was lost.

**Cause.** It finished on an acknowledgement that the new copy had sent before the pause.

**Fix.** The new copy must also echo a probe that was sent in the last 2 s.

**Test.** `a_paused_active_finishes_no_move_whose_new_copy_has_gone_since`. The model has no removed copy that is still believed in.

**Cost.** One more round trip in each move.

**Left.** A swap that is already under way can land after such a restore, as can one from a machine whose clock stood still. The leaving copy is still kept until two others have read every page.
Expected to fail: `an_active_whose_clock_stood_still_finishes_no_move_whose_new_copy_has_gone`.
