# POP3 offered restored mail that it had deleted before a migration

**Found by** the tester of the operator's tools.

**What broke.** After `user restore`, a POP3 app fetched all the mail that its user had ever deleted.

**Cause.** The marks of such mail go by UIDs, and restored mail gets new ones.

**Fix.** `user restore` and `put-back` mark the new UIDs, by each message's date and size.

**Cost.** An account with such mail is listed once more.

**Tests.** `test_restored_pop3_marks`. The same step of `put-back` has no test of its own.
