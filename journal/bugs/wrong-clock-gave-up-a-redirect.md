# A node's wrong wall clock decides about Sieve's mail (open)

**What breaks.** With one node's clock 5 hours off, a redirect that the relay puts off twice within a second is given up, and the message is kept in INBOX. With 25 hours, a vacation
response goes twice. With 8 days, a repeated redirect goes unmarked. **Found by** the tester of clients and connectors, in session 4.

**Cause.** The account's notes of what was sent are dated by the node that takes the message, and compared by the next.

**No fix was tried.** These notes must last for days, across failovers and restarts. The database's own monotonic time [counts only within an epoch](wall-clock-aged-uploads.md),
and the active's wall clock would only move the fault. A clock that lasts is a new format.

**Test.** `test_a_wrong_clock_gives_up_no_redirect` is expected to fail.
