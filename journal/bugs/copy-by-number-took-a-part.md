# COPY and MOVE by sequence number succeeded in part

**Found by** the tester of IMAP.

**How it showed.** `COPY 1:3` beside another session's removal of message 2 said OK, and copied two.

**Cause.** One call looked for expunges, and the next copied.

**Fix.** `Change::CopyAll` checks and copies in one transaction.

**Cost.** None: it saves a call. The old way stays until `upgrade finish`.

**Test.** `test_racing_sessions`, the rule "copied in part".
