# A restore to a time amid an archive's filling lacked cold mail, without a word

**Found by** the tester of cold mail. Mail was expunged before the filling had reached it. After `restore --at` an earlier time, 352 of 400 messages were listed and could not be read.

**Cause.** The note had one flag, which was true of the present only.

**Fix.** [A proof](../proving-an-archive-filled.md) has the time from which it holds. For an earlier `--at` the restore says `MAY LACK COLD MAIL`, with that time, and that the old cold store is needed.
The archive alone still does not cover those times, and the manual says so.

**Cost.** A flush right after a filling waits for up to a second.

**Test.** `test_a_restore_warns_for_just_the_times_before_the_archive_was_filled`.
