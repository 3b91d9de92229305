# An idle LDAP connection that had gone silent passed for an outage

**What broke.** If a firewall had forgotten a kept connection, the next app password was taken on trust, also that of a removed user. **Found** by reading.

**Cause.** The bind on that connection used up the server's 3 s, so no server had taken one.

**Fix.** After 1 s a new connection is tried beside it, and the first to be ready is used.

**Cost.** A directory whose binds take over 1 s gets a second connection for each.

**Test.** `an_idle_connection_that_has_gone_silent_is_no_outage`.
