# A full account that only forwarded bounced its mail after a forcing

**Found by** the tester of the wait after a forcing, before it was released.

**What broke.** Its mail got `552` until its script was allowed.

**Cause.** The restraint keeps the message in place of the redirect, and that copy did not fit.

**Fix.** If a restrained script can redirect, a full mailbox answers `452`.

**Cost.** None.

**Tests.** `test_mail_waits_for_a_full_account_that_had_only_forwarded_it`.
