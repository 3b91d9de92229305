# An address that had moved showed a lower UIDVALIDITY after a forcing

**Found by** the tester of the operator's tools.

**What broke.** It was deleted and added again before anybody had logged in, after a forcing had undone a migration.

**Cause.** The new account passed for one that had only just moved in, to which no floor applies.

**Fix.** Only an account that a move has brought is exempt.

**Cost.** None.

**Tests.** `test_an_address_that_has_moved_and_is_started_afresh_shows_no_lower_uidvalidity`.
