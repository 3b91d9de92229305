# The epochs' ids were compared only for copies that had moved

**Found by** scripts. Two machines and etcd are reverted unseen and start again, so they open the same epoch at the same byte as before. The third copy has the first history.

**What broke.**

- If the third copy had the longest log at a failover, nobody could publish. The epoch rose for ever, nothing said "waiting", and forcing was refused.
- If it was behind the ring, a seed could pass for its own history. That replaces its mail, and keeps any page that both forks wrote at one position.

**Cause.** The failover rule and the check of a seed went by epochs and positions.

**Fix.** A standing lists the ids that its copy has committed, and `has_forked` compares them: the database waits, says why, and can be forced. `Store::contradicts` compares them too, so that the copy is set aside.

While it waited, [the epoch could still rise](epoch-rose-while-two-forks-waited.md).

**Cost.** A standing is up to 1.5 KB longer. The model has no ids.

**Test.** `forks_that_opened_one_epoch_at_the_same_place_wait_and_can_be_forced`, `a_seed_from_a_fork_that_opened_the_same_epoch_at_the_same_place_is_told_apart`.
