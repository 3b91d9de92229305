# A restore took two histories' changes of one lockout for none

**Found by** the tester of the fixes to lockouts and ids.

**What broke.** One history had lifted a hold and a suspension, and the other had ordered them anew. After a restore into the first, held mail could be destroyed, and the user logged in. A password that both had replaced opened again, though the second had replaced that very one.

**Cause.** The comparison sees only the states at the parting and at the ends. It guessed at what lay between.

**Fix.** The other history's order counts as undone. The account keeps its deleted mail or its logins wait, and `confirm-accounts` holds or suspends it.
The first fix only named the account, and then opened it.

**Cost.** After a restore beside other histories, an account may be suspended or held without need. The operator must resume or release it.

**Tests.** `test_an_account_waits_if_both_histories_have_changed_its_lockouts`.
