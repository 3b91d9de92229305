# A ManageSieve client that closes its sending half can change nothing (open)

**What breaks.** `printf ... | nc -N` gets `NO (TRYLATER)` for each change, however often it tries. **Found by** the tester of clients and connectors, in session 4.

**Cause.** On the wire that is the same as leaving, and the change of a client that has left [must not run](../late-changes.md).

**No fix was tried.** IMAP [tells the two apart](half-closed-clients.md) by writing a line. ManageSieve has none before its verdict, and its keepalive is answered in both cases.
A script can keep its input open until the answer has come.

**Test.** `test_a_sieve_client_that_closes_its_sending_half_can_make_changes` is expected to fail.
