# Two runs of `user restore` doubled mail

**Found by** a review, with one run through each of two nodes. Sieve scripts were dropped without a word, too.

**Cause.** The lock belonged to one process.

**Fix.** A run writes its id into the account before it lists it, and only that run's messages are taken
(`only_the_latest_restore_puts_anything_back`). A remade account gets its scripts back, none active, since one may be a thief's.
Otherwise they are named. `test_a_user_gets_back_what_is_gone_and_nothing_else` has a script.

**Cost.** Two new steps. The earlier of two runs stops with an error.
