# Changes that only waited were in doubt after a switchover

**What broke.** 95 sessions of one account sent long STOREs, on a starved machine. The active was suspected and handed over. The STOREs that waited behind were given up,
after 4 minutes at most, with `BYE [UNAVAILABLE]`. That answer is true, but `NO` would keep the session.
**Found by** the tester of upgrades, and again by the promise check.

**Cause.** A sending that the old active never answered may have run. The new active's `Behind` is given without a look at the receipts, so it cannot end that doubt.

**Fix.** Before it gives such a change up, the router sends it once more as its *last sending*. If that has to wait too, the active writes a receipt that refuses it. If there is one already,
the client gets that answer. The receipt holds for every sending, so the `NO` is certain. An older active takes the mark for a hold that has ended, and the client gets `BYE` as before.

**Cost.** About 2 s more before the refusal.

**Tests.** `a_change_that_only_waited_is_refused_outright_after_a_switchover_too`, `a_last_sending_behind_a_long_change_is_refused_with_every_other_sending`, `a_last_sending_of_the_long_change_itself_is_not_refused`.
