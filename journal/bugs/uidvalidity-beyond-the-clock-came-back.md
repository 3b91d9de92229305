# A UIDVALIDITY beyond the clock came back in a new timeline

**Found by** attacking [`give-up-accounts`](nothing-gave-up-a-lost-list-of-accounts.md). After it, or [a lost graveyard](lost-graveyard-stopped-accounts.md), an account was added, a restore or a forced
activation undid that, and it was added again. It got the same UIDVALIDITY for other mail. An account that survived got a lower one. The first also happened after the deletion of an
account that was migrated with a UIDVALIDITY far ahead of the clock.

**Cause.** A timeline keeps clear of earlier ones by counting from its epoch, which is near the clock. These ids are far above both.

**Fix** (`model/validity.rs`). An account whose ids lie beyond any clock is shifted by an eighth of the epoch in every timeline, its own too. In a later timeline, a new account
whose id would be 48 days ahead of the clock and the epoch starts out there. No earlier release gave such ids.

**Test.** `a_new_timeline_repeats_no_uid_validity_that_was_ahead_of_it`.

**Cost.** None in the first timeline. There, an account that follows such a migration still has an id above the epoch and below that range, so a later timeline gives it a lower, though different, UIDVALIDITY.

**Still open.** If that id is at most 48 days ahead of the next timeline's epoch, an account that is undone and added again gets the same UIDVALIDITY
(`a_new_timeline_repeats_no_uid_validity_that_was_just_ahead_of_it`). A timeline's own deletions leave such ids too, and if each of those sent the next account beyond the clocks, all would soon be there.
