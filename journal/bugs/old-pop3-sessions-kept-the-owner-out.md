# POP3 sessions with an old password kept the owner out

**Found by** the testers of deliveries and of connectors.

**How it showed.** Ten of them left the new password with `[IN-USE]`. And a login that was refused so was recorded as `ok`.

**Cause.** POP3 counted sessions by address, after the gate had let the client in.

**Fix.** The gate counts them, by account and password as for IMAP, before it records the login.

**Cost.** None.

**Test.** `test_pop3_sessions_with_the_old_password_do_not_keep_the_owner_out`.
