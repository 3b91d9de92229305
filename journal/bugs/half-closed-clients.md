# A script that closed its sending half was refused

`printf ... | nc -N` got `NO [UNAVAILABLE]` for every STORE, EXPUNGE, CLOSE and DELETE, however often it tried. The check
against [late changes](../late-changes.md) took the end of its input for its leaving.

The two look the same until the server writes. So it now writes `* OK Still working`, and sends the change only once
that has been acknowledged. A client that has gone resets the connection instead. The check comes after the call has
named its commit position, so the client is known to have outlasted that position.

A proxy acknowledges the line whether or not its client is there. So the first check on a connection is made twice,
300 ms apart. A proxy that hides its client's leaving for longer is like a node that is cut off from its client.

Tests: `test_late_changes`, the script and the proxy.
