# A wrong `coordinator not-restored` made one UID name two messages

**Found by** a script. An active is cut off, its successor saves a message, both other nodes die, and etcd's files are put back. The operator says that they were not.
The old active rebuilt a copy, and gave the next message the same UID under the same UIDVALIDITY. The documents said that the command "gives nothing up".

**Cause.** The operator's word counted as proof, so no new timeline began.

**Fix** (`active/moving.rs`). If nothing but that word speaks for the watch, the swap that finishes the move also claims an epoch of a new timeline, as forcing does.
So the new copy never counts in the old one, whatever crashes. If an acker has echoed meanwhile, the move finishes as usual.

**Rejected.** Skipping UIDs instead. Deliveries that wait in the active's log have theirs already, and the successor may have skipped too.

**Cost.** That of a forced activation, also if the word is true: apps download the folders again, unknown addresses wait for `confirm-accounts`, and the replaced copy
is set aside if it returns. An active that restarts between that swap and publishing must be forced. The model has no operator's word.

**Test.** `a_rebuild_on_an_operators_word_takes_mail_only_in_a_new_timeline`, `test_it_rebuilds_a_copy_on_an_operators_word`.
