# An older page set hid that the end of the log was missing

**Found by** a review of 509fc70.

**What broke.** The archive had lost its last segments, as its newest page set proved. `candor restore` used an older set, lacked
that mail, and exited with 0.

**Cause.** The log was expected to reach the newest set's start. A set is published only once the log reaches its end.

**Fix.** It is expected to reach the end of every set.

**Tests.** `an_older_set_does_not_hide_that_the_end_of_the_log_is_missing`.

**Cost.** None.
