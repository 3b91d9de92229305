# `user restore` and `put-back` could not read an account with a closed folder

**Found by** the tester of restores.

**What broke.** If a migration's pass had broken off at that time, both said "try again" for ever.

**Cause.** They asked the old pages as a session would.

**Fix.** They ask as an export does, which reads closed folders too.

**Cost.** None.

**Test.** `test_a_folder_that_a_migration_had_closed_holds_nothing_back`.
