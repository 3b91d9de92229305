# Hidden mail went on a timer

**Found by** the review of weakened promises. If a pass followed a purge of the source, Candor had the only copy. It destroyed that after 30 days, while the status said that all was safe.

**Cause.** A pass cannot tell a purge from a user's expunges, and the timer took silence for consent.

**Fix.** The timer now takes only what a legal hold has kept, which its owner had deleted. What a pass hid goes by `candor user hidden --destroy`, and still not within 30 days.
Keeping the timer for passes that hide little was rejected, since some purge is below any threshold.

**Cost.** Mail that users deleted at the source stays on the disks until the operator says so. There is a new step, from level 5 on. Nothing new is stored, so an active of 0.3.0 may still destroy such mail.

**Test.** `no_time_destroys_it_without_an_operators_word`, and `test_hidden_mail.HiddenMail.test_an_operator_cannot_destroy_it_early`.
