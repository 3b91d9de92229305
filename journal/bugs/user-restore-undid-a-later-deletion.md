# A waiting `user restore` undid a later deletion

**Found by** the tester of access and stress.

**What broke.** An admin deleted an account while a helpdesk's restore waited for its turn. The account came back, and its password logged in.

**Cause.** The role was checked at the start, but the restore later made whatever account was missing.

**Fix.** The order holds on to the account that was there when it came. Only an order that found none, which needs an admin, can make one.

**Cost.** None.

**Test.** `test_it_does_not_undo_a_deletion_that_overtakes_it`.
