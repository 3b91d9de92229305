# A restored etcd and a new disk forked a database, which then could not be forced

**What broke.** A frozen active was replaced. etcd was restored, one heir got a new disk, and the old active woke and went on with the
empty copy. When the other heir returned, the database claimed an epoch every few seconds for good, and forcing refused it.

**Found** by the model, as a limit of the design. The second half was found with real processes.

**Cause.** The swap that names a new acker was taken for proof that the record still stood. Later the returning copy had the best log, and
both others had diverged from it. Only an acker's word sets such a copy aside, and there could be no acker. No rule called that a wait.

**Fix.** The restore is noticed: `../a-restored-coordinator.md`, which has the cost and what is left. And a failover in which no second copy
agrees with the best log now waits, says so, and can be forced (`WaitReason::Forked`, which is new on the links).

The simulation, now free to mix the two faults, found one more way. While a move was closing, a doubted failover never asked the leaving
copy, which may be the only one beside the liar with the last commits. It now waits for that copy if a staying one has restarted. The model found another:
an active whose finishing swap met the restore let the leaving copy count again, on the word of a new copy that lied. No acker starts to count in doubt now.
And a third: "every copy has echoed" left out the new copy of a closing move, which may be the next active already.

**Test.** `a_deposed_active_does_not_go_on_with_an_empty_copy_after_a_restore`; the model's `RESTORE_AND_LIAR_AT_ONCE`;
the tests of `failover::rule`, and the last two of `active::ackers`.
