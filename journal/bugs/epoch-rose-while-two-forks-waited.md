# The epoch rose while a database waited on two forks

**Found by** the developer of [an earlier fix](epoch-ids-were-compared-only-for-moved-copies.md). It rose by one every 3 s.

**Cause.** When a candidate gave up, the copy that agreed with it heard of that first, and claimed at once. The third copy's word, which shows the fork, came a moment later.

**Fix** (`failover::canvass`). After two claims in a row have failed, a copy gives each one whose link is up 200 ms to speak.

**Test.** `a_database_that_waits_on_two_forks_keeps_its_epoch`.

**Cost.** Such a third claim can be 200 ms later.

**Wrong guess.** The first test passed without the fix: one fork had saved no mail, and the loop ended by itself.
