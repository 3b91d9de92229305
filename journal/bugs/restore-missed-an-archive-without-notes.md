# A restore said nothing of cold mail if the cold store was away when the archive was begun

**Found by** the tester of cold mail. The restore exited with 0, and 5 of 5 messages could not be read.

**Cause.** The restore judged only the notes that existed, and a note was saved only with both holders confirmed.

**Fix.** A note needs only the archive. [Every slot needs a proof](../proving-an-archive-filled.md), so a missing note leaves a doubt. `candor restore` also asks the restored pages whether they have had cold mail.

**Cost.** A few more small reads of the archive for each note.

**Test.** `test_a_restore_warns_if_the_cold_store_was_away_since_the_archive_was_begun`.
