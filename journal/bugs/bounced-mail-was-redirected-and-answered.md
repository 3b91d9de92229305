# Mail that bounced was redirected and answered

**Found by** the tester of mail apps.

**What broke.** A message over the quota, whose sender had declared no SIZE, got `552` after its script had sent it on and answered it.

**Cause.** Scripts send before the message is saved, and only saving weighed it.

**Fix.** A script that keeps or files the message weighs it before it sends anything. That is the check that RCPT makes of a declared size. If other mail takes the room between that check and the saving, it still bounces, which is true: the mailbox does not have it.

**Cost.** One query for each delivery that sends something and is also kept.

**Tests.** `test_mail_that_bounces_for_its_size_is_neither_redirected_nor_answered`.

The tester of this fix found that the site's `keep` counted too, so mail that the account only sent on bounced. Now only the last script's does:
`test_the_sites_redirect_bounces_no_mail_that_the_account_only_sends_on`.

## Beside a long change

The same tester showed this case. The check learnt no usage while a long change was under way, and let the script send.

**Fix.** From level 5 on it asks `Query::Fits`, which weighs the message as its saving does, with all that the long change may add. If only that change's end can tell, the message gets `451`, and nothing is sent.
Waiting there would hold up the message's other recipients.

**Cost.** Such a message comes again at the mail server's next try, though it might have fitted a moment later.

**Tests.** `test_nothing_is_sent_for_mail_whose_room_a_long_copy_takes`, `a_message_is_said_to_fit_beside_a_long_change_only_if_it_fits_at_its_end_too`.

## Still open

Mail can still be sent on and then get `552`, in two ways. Other mail takes the room while the relay has the redirect. Or the relay takes one redirect and refuses another, and the copy that must then be kept does not fit.

**Attempt.** We gave `451` instead of `552` to mail that had been redirected. After the race, the mail server's next try got the `552`. After the refusal, the next try got `451` again, and so would each until the mail server gave up.
So it bounces either way, only later. That was not kept.

The race needs the room to be booked in the database before the sending, or the sending to follow the saving. Neither was built.
The refusal has no fix within the quota. It shows only after the first redirect has gone, and then the message must exceed the quota, bounce, or get `250` though one address never had it.
To demand room beforehand would bounce all large mail of a full mailbox that only redirects.

**Tests,** expected to fail: `test_mail_that_was_redirected_does_not_bounce_if_other_mail_takes_its_room`, `test_mail_that_was_redirected_does_not_bounce_if_a_second_redirect_is_refused`.
