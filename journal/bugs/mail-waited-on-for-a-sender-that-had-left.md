# Mail waited behind a long change until its sender brought it twice

**What broke.** Since [calls wait behind a long change](calls-behind-a-long-change-were-refused.md), a message was stored minutes after its sender had hung up.
Its other recipients had it at once, but their `250` waited too, and was lost if the node stopped. The 4 minutes held for each call, and a message can need many in a row.
An APPEND of one message waited in silence, longer than mail apps do. Each ends in a second copy. **Found** by reading.

**Cause.** The router knows a call, and nothing of its client.

**Fix.** All calls of a message share one `Patience`. It ends after 4 minutes, after 8 s if the message is for several accounts, when the sender hangs up, and at SIGTERM.
The next `Behind`, some 2 s later, is then a certain `451`. An APPEND says `* OK Still working`, and ends if its client has gone.

**Cost.** Of a message to several accounts, the busy one gets `451`, and waits only when it is tried again alone.
Mail for one busy mailbox can still hold all of a mail server's connections for those 4 minutes.

**Tests.** `test_no_delivery_waits_on_for_a_sender_that_has_left_or_beside_another_accounts`, `a_client_hears_from_the_server_while_a_long_change_is_made`.
