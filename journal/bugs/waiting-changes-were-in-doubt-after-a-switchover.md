# Changes that only waited were in doubt after a switchover (open)

**What breaks.** 95 sessions of one account send long STOREs, on a starved machine. The active is suspected and hands over. The STOREs that wait behind are given up,
after 4 minutes at most, with `BYE [UNAVAILABLE]`. That answer is true, but `NO` would keep the session. `candor-bench neighbours` does not log in again, and stops.
**Found by** the tester of upgrades, and again by the promise check.

**Cause.** A sending that the old active never answered may have run. The new active's `Behind` is given without a look at the receipts, so it cannot end that doubt.
Why the active was slow to answer pings was not traced.

**No fix was tried.** The new active would have to prove that the change has not run and never will. A mistake there says `NO` to a change that was made, which is worse.

**Test.** `a_change_that_only_waited_is_refused_outright_after_a_switchover_too` is expected to fail. It shows the doubt, not the needless switchover.
