# A restore had a stalled change too early

**Found by** the first promise check.

**What broke.** With both passives paused, a delivery was logged before T and confirmed after it. `restore --at T` had it.

**Cause.** The fix in `restore-gave-another-time.md` gave each record the time of its logging, plus 100 ms for the commit.

**Fix.** The active measures how long its records wait for their commit, as a duration, so that no wrong clock gets in. The uploader
asks for these stalls, and puts them in the segment's trailer. A restore adds them to the records' times. It overrules a stall if a
change from before T has a later epoch, or says that the record was committed: a deposed leader sees stalls that are none.

**Tests.** `a_change_whose_commit_stalls_is_not_restored_too_early`, `a_stall_that_a_deposed_leader_saw_hides_nothing_that_its_successor_saved`,
and `StalledCommit` in `tests/test_restore_points.py`.

**Cost.** One question to the active for each segment, in a new frame. Trailers grow by a list, most often one byte; older ones are
still read. A change that stalled may be left out for 200 ms after its confirmation, not 100.

Failovers needed more: [failover-misdated-a-stalled-change.md](failover-misdated-a-stalled-change.md).

**Wrong guesses.** That the uploader's own marks would do. A passive that is behind sees the same as one whose active waits.
