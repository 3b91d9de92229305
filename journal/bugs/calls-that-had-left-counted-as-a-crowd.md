# Calls that had left counted as a crowd

**Found by** the third promise check. With no fault, a small STORE behind its account's long change got `NO` after 10 s, not 4 minutes, if nine deliveries waited too.

**Cause.** Each waiter is told every 2 s that the change advances, and comes back as a new job. The old job's id stayed in the account's queue, which soon passed for a crowd of over 32 calls.

**Fix.** A job that ends leaves the queue (`Shares::forget`).

**Test.** `calls_that_have_left_from_behind_a_long_change_count_as_no_crowd`.

**Cost.** A pass over the account's queue at the end of each of its jobs, while it has one. Over four real waiters still count as a crowd, which slows the long change: 52 s with nine, and 18 s with two.
