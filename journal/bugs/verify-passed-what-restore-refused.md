# `archive verify --from` passed what `restore` refused

**Found by** the tester of restores.

**What broke.** It said "all are whole" of an archive that lacked its newest log, or a whole added database.

**Cause.** The audit ignored the marks, and counted databases by their folders.

**Fix.** It reads the restore's own plan, and rehearses each database's restore without writing. It audits the log up to each mark, and names damaged marks.
Marks count even if both labels are lost.

**Cost.** The latest log is read up to three times.

**Test.** `test_each_kind_of_object_is_removed_damaged_and_unreadable_in_turn`.
