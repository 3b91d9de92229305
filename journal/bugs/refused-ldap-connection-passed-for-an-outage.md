# A slow directory that refused a second connection passed for an outage

**What broke.** If a bind took over 1 s and the server was at its limit of connections, an app password was taken on trust, also that of a removed user.
**Found by** trying to break [the fix for silent connections](silent-ldap-connection-passed-for-an-outage.md), which caused it.

**Cause.** The failure of the new connection ended the wait for the old one.

**Fix.** The first to succeed is used, and only the failure of both counts.

**Cost.** A server that refuses connections, while an old one is silent, takes its 3 s, as before that fix.

**Test.** `a_slow_directory_that_takes_no_second_connection_is_no_outage`.
