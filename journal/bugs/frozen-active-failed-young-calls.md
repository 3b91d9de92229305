# An active that woke from a freeze failed calls that were milliseconds old

**What broke.** A client of a healthy node got "try again", where it should have seen a pause.

**Found** by the random mix, with a monotonic clock that jumps by a minute (seed 213).

**Cause.** The active's limit on a stuck call ran out at once, and its answer was final.

**Fix.** The active sends such a call back, and its sender's own clock decides whether to go on.

**Test.** `a_call_that_outlasts_a_freeze_is_sent_back_not_failed`.
