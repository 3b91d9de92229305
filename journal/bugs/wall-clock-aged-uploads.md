# A jump of the wall clock failed large messages that were on their way

**What broke.** With no other fault, 3 MB messages got 451. Nothing was lost.

**Found** by `test_wall_clock_jumps_spare_large_messages_on_their_way`, at its first run.

**Cause.** Forgotten uploads were freed after an hour by the active's wall clock. A jump, or a
failover to a node whose clock is ahead, made live uploads look forgotten.

**Fix.** An upload is stamped with the epoch, and the active's monotonic time in it
(`mail/src/model/time.rs`). The wall clock now only seeds UIDVALIDITY and dates mail. A stricter
`test_clocks` then showed that a monotonic jump did the same, so the time is added up in short steps.

**Tests.** That one, and `no_wall_clock_ages_an_upload`.
