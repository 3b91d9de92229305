# A script still discarded and forwarded mail after a suspension

**Found by** the tester of clients.

**How it showed.** A sender's RCPT was accepted, and `user suspend` succeeded. The message then came, and the intruder's script discarded it, or sent it on after `user resume`.

**Cause.** The script was read at RCPT, and nothing looked again. Its redirect got the count of stops that the account had at the commit.

**Fix.** The script is read together with that count, and the delivery is put off if the count has changed. A message that is discarded or rejected has no transaction, so the count is read again for it. That covers `user script off` too.

**Cost.** One more query at RCPT for an account with a script, or for any if the site's script includes another. A discard or a rejection takes a second one. It was not timed.

**Tests.** `test_a_delivery_whose_rcpt_came_before_the_order_is_put_off`, `a_script_that_was_read_before_a_stop_does_nothing_after_it`.
