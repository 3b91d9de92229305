# One missing manifest left an added database empty

**Found by** the tester of the archive.

**What broke.** Amid a growth, the new database's only page set was missing. The restore exited with 0, and six of eight accounts lacked all mail since their move.

**Cause.** A database without a page set passed for one that was added later, as long as the source still kept the accounts.

**Fix.** A restore is refused if any table of slots names that database as an owner. It prints each database that it leaves empty.

**Cost.** None.

**Test.** `test_each_kind_of_object_is_removed_damaged_and_unreadable_in_turn`.
