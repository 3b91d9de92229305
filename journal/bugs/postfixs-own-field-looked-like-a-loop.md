# Postfix's own `Delivered-To` looked like a loop

With `flags=D` on Postfix's `lmtp` transport, no Sieve redirect was ever sent. The mail stayed in INBOX. **Found by** the tester of clients and connectors, by reading.

**Cause.** Postfix then adds a `Delivered-To` for this very delivery, and any second one that named the account counted as a loop.

**Fix.** One is excused if it comes before the first `Received`, and that one is not `with LMTP`, as ours are. A third is always a loop.

**Test.** `the_mail_servers_own_note_of_this_delivery_is_no_loop`.

**Cost.** A loop through a relay that removes our `Received` and adds none goes round once more.

**The fix caused two bugs,** found by the tester who attacked it. With `flags=D` Postfix bounced the third hop of a ring of two redirects, so no mailbox kept that message.
And each delivery counted twice towards the four after which a message goes on to one address only. Now, where the mail server has noted the delivery, a redirect to an address that
a `Delivered-To` names is a loop, and the message is kept. Equal neighbours count as one delivery.
Tests: `mail_is_not_redirected_to_where_the_mail_server_would_bounce_it`, `a_delivery_that_the_mail_server_noted_too_counts_once`.

**What the flag still does.** Postfix bounces a ring that an alias or another site closes. Candor can't know where such an address leads, and is not offered the message again. The sender is told.
That was reasoned, and not run with Postfix. `mail_is_not_redirected_to_an_alias_for_which_the_mail_server_would_bounce_it` is expected to fail.

**Open, and new with that second fix.** Found by its tester. A loop fails the whole script, so a team address that redirects to all members passes a member's own forwarded mail to none, and keeps it.
Before, a ring's mail was bounced, which is worse, so the fix stays. Dropping only that redirect was not tried, for lack of time. `a_redirect_that_would_bounce_cancels_no_other` is expected to fail.

**Fixed later.** Only the redirect that loops is left out, and the message is kept beside whatever else the script does. The same holds for the second redirect of a message that was passed on too often.
