# Postfix's own `Delivered-To` looked like a loop

With `flags=D` on Postfix's `lmtp` transport, no Sieve redirect was ever sent. The mail stayed in INBOX. **Found by** the tester of clients and connectors, by reading, in session 4.

**Cause.** Postfix then adds a `Delivered-To` for this very delivery, and any second one that named the account counted as a loop.

**Fix.** One is excused if it comes before the first `Received`, and that one is not `with LMTP`, as ours are. A third is always a loop.

**Test.** `the_mail_servers_own_note_of_this_delivery_is_no_loop`.

**Cost.** A loop through a relay that removes our `Received` and adds none goes round once more. With `flags=D` each delivery counts twice towards the four after which a message goes on to one address only.

**Left,** found by the tester who attacked the fix, in session 4. With `flags=D` Postfix bounces the third hop of a ring of two redirects, so no mailbox keeps that message. No fix was tried for that, or for the double count.
`mail_is_not_redirected_to_where_it_has_been_delivered` and `a_delivery_that_the_mail_server_noted_too_counts_once` are expected to fail.
