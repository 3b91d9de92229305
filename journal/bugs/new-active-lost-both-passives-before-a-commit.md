# A new active that lost both passives before its first commit rebuilt none

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** Both passives died just after an epoch was published. The status said "activating" for good, the planner saw no active, and a move that was ordered never closed. etcd was well throughout.

**Cause.** The rule of the unbroken watch wanted the echo of an acker that counts, and none counts until its mark is synced. A copy reported itself active only after a commit.

**Fix** (`active/watch.rs`). Before publishing, any old copy's echo will do: a successor's epoch would be on both others. The model has the same rule.
A published copy that has no link to either other reports itself active and waiting.

**Cost.** None.

**Test.** `an_active_that_loses_both_passives_before_its_first_commit_rebuilds_one`.
