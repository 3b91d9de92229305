# Two old copies failed over after a restore had undone their rebuild

**What broke.** The active rebuilt both other copies while they were cut off. etcd was restored from before that, and those two reached it
first. They failed over, and served without the mail saved since.

**Found** by the model. It was listed as a limit of the design.

**Cause.** Neither they nor etcd knew of the move, and nothing told them that etcd had gone back.

**Wrong guess.** That to those two it must look like an active that died while etcd was away. etcd's raft index tells the two apart.

**Fix.** `../a-restored-coordinator.md`, which has the cost and what is left. Their claim is doubted, so it waits for the third copy, which knows of the move.

**Test.** `old_copies_do_not_fail_over_after_a_restore_has_undone_their_rebuild`; the model's `REBUILD_AND_RESTORE`.
