# A refused candidate claimed epoch after epoch, as fast as it could

**What broke.** One altered message made a copy promise an absurd epoch. It then refused every fence,
and the candidate claimed again without a pause. Each round cost a write to the coordinator, a log
record, and an entry in the list of epochs, which never shrinks.

**Found** by the `replica` fuzzer, as a timeout.

**Cause.** Every other failed activation made the copy unwilling for two seconds, but a refusal did not.

**Fix.** Now it does. Such a database still has no active until the misled copy is restarted: peers
that lie are outside the promises.

**Test.** `a_candidate_that_is_refused_does_not_claim_again_at_once`.
