# A node's wrong wall clock decided about Sieve's mail

**What breaks.** With one node's clock 5 hours off, a redirect that the relay puts off twice within a second is given up, and the message is kept in INBOX. With 25 hours, a vacation
response goes twice. With 8 days, a repeated redirect goes unmarked. **Found by** the tester of clients and connectors.

**Cause.** The account's notes of what was sent are dated by the node that takes the message, and compared by the next.

**Tried, and not kept,**. Where the model applies `NoteSending`, the time in `Begin` and `PutOff` was replaced with the active's, so that one clock dates all of an account's notes.
Then one node's wall clock was stepped between two tries of a message, both through the same node, which was not the active:

| The clock of | As it is | With the attempt |
|---|---|---|
| the node that takes the message, by 5 hours | given up | `451` |
| the same, by 8 days | an unmarked repeat | a marked repeat |
| the active, by 5 hours | `451` | given up |
| the active, by 8 days | a marked repeat | an unmarked repeat |

So it only moves the fault, and sends mail twice unmarked where today it is marked. A failover to a node with a wrong clock should do the same, but was not run.
`test_mail_is_kept_once_its_redirect_has_been_put_off_for_hours` failed too: it steps only the clock of the node that takes the message.

**What a fix needs.** These notes must last for days, across failovers and restarts. The database's own monotonic time [counts only within an epoch](wall-clock-aged-uploads.md).
A clock that lasts, or notes that several clocks date, is a new format. Neither was built.

**Fixed later** by [a time that two nodes agree on](../agreed-time.md), with no new format. Tests: `test_a_wrong_clock_gives_up_no_redirect`, `test_a_wrong_clock_repeats_no_response_and_no_redirect`.
