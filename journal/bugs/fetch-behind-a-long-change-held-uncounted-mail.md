# A FETCH behind a long change held uncounted mail

A FETCH that had read its messages kept them for up to 4 minutes outside the bound on slow readers, while its `\Seen` waited behind a long change.
**Found by** the tester of clients and connectors, by reading. It was shown with a slowed store, and not on real nodes.

**Cause.** Only waits for the client, or for a turn to read, were counted.

**Fix.** After 5 s this wait is counted too. A read that has its turn still is not: an account has 8 of those, or one on a crowded node.

**Test.** `mail_that_waits_long_to_be_marked_as_seen_is_counted`.

**Cost.** While the bound is reached, a FETCH that has waited over 5 s can lose its connection, and its messages may be marked all the same. A slow half-closed reader counts twice after 5 s.
