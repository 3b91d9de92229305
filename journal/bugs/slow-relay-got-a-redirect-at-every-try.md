# A slow relay got a redirect at every try

**Found by** the tester of deliveries.

**How it showed.** A relay that needed 33 s for its 250 had four copies after 130 s.

**Cause.** Every try gave that reply 30 s.

**Fix.** Tries from the outbox give it the 10 minutes of RFC 5321. So there is one marked repeat.

**Cost.** A relay that hangs there holds up the node's other retries for longer.

**Test.** `test_a_retry_waits_for_a_relay_that_is_slow_to_take_the_message`.
