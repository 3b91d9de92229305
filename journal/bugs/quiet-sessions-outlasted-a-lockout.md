# Sessions that asked for nothing stored outlasted a lockout

**Found by** the review of the promises.

**How it showed.** After a new password, a POP3 session still answered `STAT`, `LIST`, `UIDL` and `NOOP`. An IMAP session with no folder selected went on in IDLE, and answered `NOOP`.

**Cause.** Only a call to the database checks the login, and these made none.

**Fix.** Each makes one. IMAP's `NOOP` waits a second for it at most, since it tells nothing.

**Cost.** One read for each such command. Those of POP3 now wait in a failover.

**Tests.** `test_ended_sessions`.
