# Mail that was kept in doubt outlasted a growth

**Found by** the tester of the late fixes. Accounts that moved within an hour of `confirm-accounts` kept their expunged mail for good.

**Cause.** The target scheduled kept mail only for a hold that had been released.

**Fix.** It also does so for an account that has kept mail and no hold.

**Cost.** None.

**Test.** `what_was_kept_in_doubt_goes_though_its_account_has_moved`.
