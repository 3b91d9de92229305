# Mail went to the earlier holder of an address

**Found by** the tester of the operator's tools.

**What broke.** A forcing or a restore undid a deletion and a new account, or an alias's passing to another account. Mail got `250` and went to the earlier holder, and repeating the deletion destroyed it.

**Cause.** Only a rename left a note that made mail wait.

**Fix.** All mail waits until the accounts are confirmed. Confirming is refused while an address is known to lead to an earlier holder.

**Cost.** See [the decision](../waiting-for-the-operator.md#what-it-costs).

**Tests.** `test_earlier_holders`, `test_following_the_list`.
