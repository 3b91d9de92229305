# A paused active finished a move on an old word

**Found by** the simulator: `moving`, seed 28,000,229. An active paused while a move was closing. Its successor cancelled the move, the new copy was removed, and etcd went back unseen.
On waking, the old active put that empty node in the place of a whole copy. No mail was lost.

**Cause.** It finished on an acknowledgement that the new copy had sent before the pause.

**Fix.** The new copy must also echo a probe that was sent in the last 2 s.

**Test.** `a_paused_active_finishes_no_move_whose_new_copy_has_gone_since`. The model has no removed copy that is still believed in.

**Cost.** One more round trip in each move.

## When its clock stood still too

The probe's age is no help then. Nothing on the active's side can be: its memory and etcd's record are exactly those of a run without a pause.
A trial write before the probe, or a second probe, only moves the place where the pause must fall.

**Fix.** The new copy's acknowledgement is a promise, like a vote in a two-phase commit. It keeps its files until each active that it has answered while closing says that it knows of
the cancel. After a restart it takes all three copies for such actives. So a late finish swaps in a copy that has read every page, and only needs log.

**Test.** `an_active_whose_clock_stood_still_finishes_no_move_whose_new_copy_has_gone`, also with a restart of the new copy.

**Cost.** While such an active is dead, the dismissed copy takes up room. That ends when the node is back, or removed.

## When its own copy was rebuilt meanwhile

Such an active cannot answer, and counted as knowing once its link was up again. But a link comes up in the first moments after a pause, when the probe is still young.

**Fix.** The link must stay up for 5 s, while frames keep it from dozing. The node has then run for longer than a probe lives, and the new copy has told it that its epoch is over.

**Test.** `a_cancelled_copy_outlasts_a_brief_waking_of_an_active_whose_own_copy_was_rebuilt`. Without the fix the new copy's files go. It does not go on to the late swap.

**Not built.** An answer from a node that has no copy. It would need no timer, but takes a new frame.
