# A rehearsal passed for a quiet cluster

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** A rehearsal archived beside production and changed something, such as deleting an account, while production took
no mail. A later restore took the rehearsal's history without a word.

**Cause.** A quiet cluster writes nothing, so it looked just like a dead one.

**Fix.** Each node lists the histories every 30 s, and after a flush. It writes `saw/<history>` for one that has appeared while it
ran. A restore then asks, where it would have taken that history for its changes. Dead hosts that get power again find the other
history there already, and write nothing.

If production dies within those 30 s, the archive holds just what it holds after a real disaster, and nothing can tell the two apart.

**Test.** `test_archive.InAFolder.test_a_rehearsal_does_not_pass_for_a_quiet_cluster`.

**Cost.** One listing a node every 30 s, and one a database in a flush. `--history` is needed if the old cluster still ran.
