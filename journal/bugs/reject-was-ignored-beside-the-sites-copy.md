# `reject` was ignored if the site's script had filed a copy

**Found by** the tester of mail apps. The message got `250`, and went to INBOX.

**Cause.** A verdict could file or reject, and not both.

**Fix.** The site's copy is saved, and the reply is then `550`, as Pigeonhole does.

**A miss.** The tester of this fix found the message in INBOX if the site's folder was missing. It is now only rejected.

**Cost.** None.

**Test.** `test_an_account_rejects_mail_of_which_the_site_keeps_a_copy`.
