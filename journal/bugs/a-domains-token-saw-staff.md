# A domain's token learned of staff sessions and of withdrawals

**Found by** the tester of clients.

**How it showed.** Its `user kick` counted a master user's session, and its `user history` showed a withdrawal.

**Cause.** Only the list of sessions, and only events with a `master`, were filtered.

**Fix.** The kick counts by the list's rule, and the history leaves out withdrawals and reinstatements. The kick still ends the master's session, as it ends every login to the account.

**Cost.** None.

**Tests.** `test_neither_a_kick_nor_the_history_tells_of_their_work`.
