# Calls behind a long change got "try again"

**What broke.** While a COPY took over 10 s, that mailbox's deliveries and other sessions were refused, though nothing was faulty. **Found** by the check of the promises.

**Cause.** Only the change's own sender heard of its progress.

**Fix.** A call that has waited 2 s, while its mailbox's long change got further, is answered `Behind`. Its job ends, and the router sends it again with a new
deadline. So a refusal stays certain, and a destructive change is sent again only for a client that still waits.

**Cost.** A new answer between nodes. A waiting delivery holds its LMTP connection. So the wait ends after 4 minutes, before a mail server would give up and bring the message twice.
A read that waits says nothing to its client meanwhile.

**Tests.** `test_a_delivery_waits_for_a_long_copy`, `calls_behind_a_long_change_hear_that_it_advances_and_leave_nothing`,
`a_call_waits_behind_a_long_change_for_minutes_and_is_then_refused_outright`.
