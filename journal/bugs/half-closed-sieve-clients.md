# A ManageSieve client that closes its sending half can change nothing (open)

**What breaks.** `printf ... | nc -N` gets `NO (TRYLATER)` for each change, however often it tries. **Found by** the tester of clients and connectors.

**Cause.** On the wire that is the same as leaving, and the change of a client that has left [must not run](../late-changes.md).

**Tried, and not kept.** `still_waits` lost its last check, `has_hung_up`. A client that has closed then counts as waiting if it was heard in the last 2 s, and is refused otherwise.
The half-closed client got OK in 6 tries of 6. But a client sent `DELETESCRIPT` to a node that was paused for a moment, and left. Another saved that script through another node, and got OK.
The paused node then deleted it, in 5 tries of 5. A shorter time would not help: a command and its close that a partition held back look new when they arrive. A lost script is worse than a true refusal.

**What is missing.** IMAP [tells the two apart](half-closed-clients.md) by writing a line. ManageSieve has none before its verdict, and its keepalive is answered in both cases.
A script can keep its input open until the answer has come.

**Test.** `test_a_sieve_client_that_closes_its_sending_half_can_make_changes` is expected to fail. `test_a_sieve_command_whose_connection_closed_while_its_node_was_paused` fails with the attempt.
