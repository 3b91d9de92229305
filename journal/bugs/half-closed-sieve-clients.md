# A ManageSieve client that closes its sending half could change nothing

**What broke.** `printf ... | nc -N` got `NO (TRYLATER)` for each change, however often it tried. **Found by** the tester of clients and connectors.

**Cause.** On the wire that is the same as leaving, and the change of a client that has left [must not run](../late-changes.md).

**Tried, and not kept.** `still_waits` lost its last check, `has_hung_up`. A client that has closed then counts as waiting if it was heard in the last 2 s, and is refused otherwise.
The half-closed client got OK in 6 tries of 6. But a client sent `DELETESCRIPT` to a node that was paused for a moment, and left. Another saved that script through another node, and got OK.
The paused node then deleted it, in 5 tries of 5. A shorter time would not help: a command and its close that a partition held back look new when they arrive. A lost script is worse than a true refusal.

**Fix.** IMAP [tells the two apart](half-closed-clients.md) by writing a line, and ManageSieve has none before its verdict. So from level 7 on a mailbox counts the edits of its scripts, even those that change nothing.
A session reads that count before it answers the login. If its client has closed, but has acknowledged that answer without a reset, the edit is made on the condition that the count has risen only by the session's own edits.

**Cost.** One more query for each login to ManageSieve.

**Tests.** `test_half_closed_sieve`, and `test_a_sieve_command_whose_connection_closed_while_its_node_was_paused`.
