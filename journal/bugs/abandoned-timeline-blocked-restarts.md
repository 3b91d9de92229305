# A timeline that was only opened kept a forced database waiting

**What broke.** A forced activation was interrupted. The dead node came back, opened a later timeline on its own log,
and died again. The forced one was then resumed, and took mail. At the next failover the database waited for lost log.

**Found** by the simulator's operator. `a_timeline_that_was_opened_and_passed_by_blocks_no_restart` scripts it.

**Cause.** The best log's timeline was taken to be the latest of any copy that was not beyond its last epoch, and a
copy's commits were taken to lie in the timeline of its log's end. Neither holds for a timeline with no commit.

**Fix.** Only copies whose log ends on the best log name its timeline, and a commit belongs to the epoch that it lies in.
A copy with commits off the best log does not stand for election.
