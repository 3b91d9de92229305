# With over 64 aliases of lost accounts, following the list never ended

**Found by** the tester of the wait after a forcing, before it was released.

**What broke.** Confirming refused aliases that had been added again, and repeating those pushed out others.

**Cause.** Such an alias counted as right only while its new note was kept.

**Fix.** An alias is right if it leads to the account that was added anew in place of its own.

**Cost.** None.

**Tests.** `test_more_aliases_than_a_running_database_notes_are_settled_once_they_are_added_again`.
