# A client kept flags that every disk had forgotten

**What broke.** A client that had seen a change of flags which was then forgotten showed it for good. **Found** by reading.

**Cause.** The message went back to an older MODSEQ, so no question for later changes named it.

**Fix.** A folder stores the MODSEQ from which it last skipped. A client whose own lies in that gap, or before an earlier one, is told all flags:
by SELECT with QRESYNC, and by a FETCH of flags with CHANGEDSINCE that asks for no content. `SEARCH MODSEQ` stays as the RFC defines it.

**Wrong guesses.** Telling every client from before a skip needs nothing stored, but each restart of all nodes would then send all flags to all clients.

**Cost.** A few bytes in a folder that has skipped, and a field in the answer to an opening. Folders of 509fc70 have never skipped.

**Test.** `only_a_client_that_saw_forgotten_changes_is_told_all_flags`.
