# A new copy joined on a check of older pages

**Found by** the simulator: `moving`, seed 52000993 at that time, "unverified copy". No mail was lost.

**Cause.** A new active knows what is committed only once an acker has answered. A joining copy waits 2 s for that, and then verifies
what it has. The wait ran from when it began to follow, so it was mostly over before the copy had caught up. And that verification still counted after
an acker had answered, so the copy could replace another without having read back the last changes from before the move.

**Fix.** The copy waits for one more patrol after catching up. If it has to go ahead without those commits, it says so, and verifies
again once they come. Meanwhile the move finishes only as one with absent copies does, after 5 s.

**Test.** `moves::a_copy_that_was_verified_before_the_active_knew_its_commits_is_verified_again`.

**Wrong guess.** That it was enough for the new copy to verify again. The acker's return brings the commit and lets the move finish at
the same moment, before the new copy has heard of either.

**Cost.** One more flag in an acknowledgement. A move under load may take 250 ms longer, and one that met this case reads its copy twice.
A rebuild from the active alone still goes by the commits that the active knows; the rest is in the new copy's log, and is read back before that goes.
