# An archive that was begun or resumed later knew of no legal holds

**Found by** the tester of the archive.

**What broke.** After `archive resume` onto a backup, a restore undid a hold, and `user delete` did not wait for `confirm-accounts`.

**Cause.** Only `hold place` left the note in the archive.

**Fix.** In a cluster that has had holds, each node writes the note before its first marks under each of the archive's ids.

**Cost.** One request for each node and start.

**Test.** `test_an_older_copy_of_the_archive_learns_of_holds_when_it_is_resumed`.
