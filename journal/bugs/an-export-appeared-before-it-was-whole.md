# An export appeared before it was whole

**Found by** the tester of the operator's tools. After a SIGTERM the Maildir had its name, but lacked the UIDLs and a message that only the outbox had.

**Cause.** Those were added after the draft was renamed. The code for UIDLs also took the list's header for the line of UID 3.

**Fix.** Everything is written to a `Draft`, and `publish` consumes that.

**Cost.** None.

**Test.** `test_account_parts`: `test_an_export_is_whole_when_it_appears`.
