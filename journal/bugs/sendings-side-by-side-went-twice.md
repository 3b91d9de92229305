# A redirect or response went twice, with no fault

**Found by** the tester of deliveries.

**How it showed.** Postfix brought one message for an account and its alias side by side. Both were redirected and answered.

**Cause.** An unfinished note was taken for a dead node's at once.

**Fix.** The second delivery waits up to 10 s for the note to be finished. A relay that takes longer still gets a marked repeat.

**Cost.** After a real death, the repeat goes 10 s later, and a redirect delays its delivery by as much.

**Test.** `test_mail_that_comes_for_two_addresses_at_once_is_redirected_and_answered_once`.
