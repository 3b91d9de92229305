# A mistyped revocation suspended the account

**Found by** the tester of orders and outages of etcd.

**What broke.** A revocation named no app password of the account, and was refused. After a forcing to before that, `confirm-accounts` suspended the account.

**Cause.** A refused revocation is noted, since it may be the repeat of one whose answer was lost.

**Fix.** An account that has no app password of that name does not lack the order, so it is neither listed nor suspended.

**Cost.** None. The account's logins still wait until the confirmation, since that check reads only the notes.

**Test.** `test_undone_orders.Forced.test_a_refused_revocation_suspends_nobody`.
