# The simulator took the second pass of zeros for a hang

**Found by** 20,000 fresh seeds each of `cluster`, `forced` and `moving`. Of those, 10, 12 and 17 failed with "never quiet". The histories of these runs showed no loss and no wrong answer.

**Cause.** The simulator's judgement was wrong. A copy [zeroes old log](../zeroing-old-log.md) twice, at 1 MiB a second, since a disk may drop the first zeros.
The wait for quiet allowed for one pass. The 25 runs that were traced all had a ring of 32 MiB, and all but one had clocks that drift by up to a fifth. They were still zeroing when they should have been quiet.

**Fix.** While a copy's second pass advances, `await_quiet` moves its deadline, by the time of one pass at most. Quiet must then begin within a second of the last zeros.
Nothing else moves the deadline, so zeroing without end is still a hang. Doubling the fixed wait would have excused any other activity too. All 39 seeds pass.

**Cost.** None to the product.

**Test.** `a_cluster_goes_quiet_once_its_old_log_is_zeroed_twice`.
