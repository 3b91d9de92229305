# An order that got no answer outlived its lifting and its account

**Found by** the tester of the operator's tools, by reading.

**What broke.** The next forcing, however much later, would suspend or hold the account, or call a later holder's account deleted.

**Cause.** Only a repeat of the order ended it.

**Fix.** Lifting it ends it too, and so does a new account at the address. The list never says to repeat a deletion that got no answer.

**Cost.** None.

**Tests.** `an_order_that_never_ended_outlasts_neither_its_lifting_nor_its_account`.
