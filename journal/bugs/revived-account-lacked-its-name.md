# A revived account lacked its name, and other parts were dropped in silence

**Found by** the tester of restores, the tester of the known bugs, and a review of the design.

**What broke.** The first address of a renamed account logged in until the restore had ended, and for good if that took two runs. A second run also skipped the namespace and subscriptions.
A legal hold, its kept mail, POP3 UIDLs and subscriptions without a folder were neither brought nor named.

**Cause.** Those steps came last, and only in the run that had made the account.

**Fix.** From level 5 on, one change makes the account with its name and namespace. Below that, the name follows at once. Any run finishes the name and the subscriptions.
What does not come back gets a `NOT RESTORED` line, and the exit code is 3.

**Cost.** A second run subscribes again to what the user has unsubscribed from since the first.

**Test.** `test_a_run_that_breaks_off_leaves_the_right_name_and_the_next_brings_the_rest`, `test_a_legal_hold_that_does_not_return_is_named`.
