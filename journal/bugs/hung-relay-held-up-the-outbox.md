# One hung redirect held up a node's outbox

**Found by** the tester of delivery, by reading. While the relay hung at the final dot of one message, no other redirect of the node was tried.

**Cause.** Each list of 64 was awaited before the next was read.

**Fix.** Each try goes on alone: 16 at once, and two for one account.

**Cost.** Eight more connections to the relay.

**Test.** `test_mail_on_which_the_relay_hangs_holds_up_no_other_account`.
