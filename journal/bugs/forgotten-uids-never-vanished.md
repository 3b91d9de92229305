# A QRESYNC client kept messages that every disk had forgotten

**What broke.** After [UIDs had skipped](forgotten-uids-were-given-out-again.md), no `VANISHED` named the forgotten ones, so a client showed them for good. **Found** by reading.

**Cause.** Only recorded expunges were told, and only below UIDNEXT.

**Fix.** A client whose MODSEQ lies before a skip, or beyond the folder's while a skip is due, is told of every UID that is missing, up to the one that the next arrival will get.

**Wrong guesses.** Recording the gap at the first arrival misses a client that resumes before that, and stays. Telling it later would need a `VANISHED (EARLIER)` that nobody asked for.

**Cost.** One long range for each client and changed folder after a restart of all nodes. The answer to an opening has a new field on links. Nothing new is stored.
[Flags](forgotten-flags-were-never-told.md) came later.

**Test.** `uids_that_every_disk_forgot_have_vanished_before_and_after_the_skip`.
