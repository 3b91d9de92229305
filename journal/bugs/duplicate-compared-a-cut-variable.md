# `duplicate` compared a variable that had been cut

**Found by** the tester of mail apps. Two messages whose ids differed only after 4,096 bytes were taken for duplicates.

**Cause.** A variable holds 4,096 bytes, and an id could have twice that.

**Fix.** An id of over 4,000 bytes is not tracked.

**Cost.** None.

**Test.** `an_id_that_a_variable_has_cut_is_not_tracked`.
