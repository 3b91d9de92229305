# Mail that bounced was redirected and answered

**Found by** the tester of mail apps.

**What broke.** A message over the quota, whose sender had declared no SIZE, got `552` after its script had sent it on and answered it.

**Cause.** Scripts send before the message is saved, and only saving weighed it.

**Fix.** A script that keeps or files the message weighs it before it sends anything. That is the check that RCPT makes of a declared size. If other mail takes the room between that check and the saving, or a long change hides the usage, it still bounces, which is true: the mailbox does not have it.

**Cost.** One query for each delivery that sends something and is also kept.

**Tests.** `test_mail_that_bounces_for_its_size_is_neither_redirected_nor_answered`.

The tester of this fix found that the site's `keep` counted too, so mail that the account only sent on bounced. Now only the last script's does:
`test_the_sites_redirect_bounces_no_mail_that_the_account_only_sends_on`. It also showed the case of a long change. Asking for the exact usage would end that one,
but every such delivery would then wait for the long change.
