# A deposed active finished a rebuild alone after a restore that nobody saw

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** As in `deposed-active-rebuilt-a-fork.md`, but etcd's files were copied back, and nobody said so. It was a known issue.

**Cause.** The active took a swap that succeeded as proof that nobody had replaced it.

**Fix** (`replica/src/active/watch.rs`). Files go back only if etcd restarts, and that ends every watch. So without another old copy, an active closes,
finishes or reopens a move only if one watch has lasted since an acker last echoed a probe. A break may not have been missed yet, so that watch must
also have shown the closing record, or for a reopening a new trial write. The simulator no longer makes such a restore visible.

**Wrong guess.** That the closing record is enough for a reopening too. In the model, an active whose finish had lost its answer reopened after the restore.

**Cost.** If both other copies are gone and the active's connection to etcd breaks too, the rebuild waits, and the status says why. It goes on when one of the
two is back, or on an operator's word (`lone-active-waited-after-a-restart-of-etcd.md`). With one node dead nothing changes. Each new watch costs one probe a database. A watch that is late is now kept until
the coordinator answers otherwise, so that a stall is no break; leaving a hung member takes 0.5 s longer.

**Assumed.** No proxy carries a watch across a restart of etcd, and no machine is reverted with that connection alive in its memory.

**Test.** `a_deposed_active_finishes_no_move_alone_after_a_restore_that_nobody_sees`, `a_lone_active_whose_watch_has_broken_...`,
`a_watch_outlasts_a_stall_but_not_a_restore`; the model's `REBUILD_AFTER_UNSEEN_RESTORE`.
