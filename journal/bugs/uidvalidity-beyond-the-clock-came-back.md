# A UIDVALIDITY beyond the clock came back in a new timeline

**Found by** attacking [`give-up-accounts`](nothing-gave-up-a-lost-list-of-accounts.md). After it, or [a lost graveyard](lost-graveyard-stopped-accounts.md), an account was added, a restore or a forced
activation undid that, and it was added again. It got the same UIDVALIDITY for other mail. An account that survived got a lower one. The first also happened after the deletion of an
account that was migrated with a UIDVALIDITY far ahead of the clock.

**Cause.** A timeline keeps clear of earlier ones by counting from its epoch, which is near the clock. These ids are far above both.

**Fix** (`model/validity.rs`, `accounts::next_inbox`). An account whose ids lie beyond any clock is shifted by an eighth of the epoch in every timeline, its own too. A new account starts out there if its id would be
24 days ahead of the clock and the epoch, or ahead at all while the graveyard's highest id is from an earlier timeline. The graveyard now says which timeline buried that. 509fc70 gave no such ids.

**Wrong guess.** 150d936 did this only in later timelines, and from 48 days on. So an account of the first timeline still fell, and one whose id was just ahead of the next epoch came back with the same value.
It took such ids for a timeline's own. Found by the developer, by reading.

**A gap,** found by the tester of upgrades. An earlier release's `confirm-accounts` buried the epoch and named no timeline. That passed for an earlier timeline's id, so new accounts
began beyond the clocks, and fell if a later forcing undid them. After such an id, up to 6 days above the epoch, accounts now begin 12 days above it: clear of what another timeline would have counted on from there.

**Tests.** `a_new_timeline_raises_the_uid_validity_though_an_earlier_release_began_the_last`, `a_new_timeline_repeats_no_uid_validity_that_was_ahead_of_it`, `a_new_timeline_repeats_no_uid_validity_that_was_just_ahead_of_it`,
`a_new_timeline_raises_the_uid_validity_of_an_account_that_is_ahead_of_the_clock`, `a_timelines_own_deletions_leave_its_uid_validities_near_the_clock`.

**Cost.** Up to 5 more bytes in one record. More new accounts get values from 3,489,660,928 up: also those added by a node whose clock is 24 days behind an earlier deletion. No existing value changes.

**Still open.** An account that has ids ahead of the next epoch all the same, from an earlier release or a fast clock, gets a lower, though different, value
(`a_new_timeline_raises_the_uid_validity_of_an_account_that_a_fast_clock_added`). It looks like any other, and no shift by id and epoch alone can help: at an epoch 48 days above its id it must stay 48 days, or the upgrade changes the values of all restored accounts.
The epochs below that are more than the shifts that are left for them, so rising shifts must repeat, and two restores would give the same value for other mail.

An account that began beyond the clocks for an id only 24 to 54 days ahead gets a lower, though different, value too, if it is undone and added again
(`a_new_timeline_raises_the_uid_validity_of_an_undone_account_that_was_a_month_ahead`). The new epoch is above that id, and nothing is left of the account. Found by the developer, by reading.

## Stamping the old accounts

No rule by id and epoch could help, but a record can. Raising a database to level 3 now walks its directory, and gives each account of level 1 the shift that it
shows in the present timeline (`account/stamping.rs`). No value changes, and each later timeline lifts it like any other account's. That also covers a deletion that is undone.
Tests: `a_new_timeline_raises_the_uid_validity_of_an_account_that_a_fast_clock_added_at_level_1`, `an_account_of_level_1_whose_deletion_is_undone_is_above_the_one_that_followed_it`.

At first the walk never began in a real cluster, where a database follows the cluster's level before the change that raises it runs. The test had no cluster level.

Starting all new timelines above 3,489,660,928 would need no record. It was not built: the epochs that are left would last about 22 years.

What remains is where the new timeline undoes the only record, or there never was one. The value is then different, so apps fetch again, but may be lower:

- A restore or forcing to before `upgrade finish`. After a forcing since the finish, that now holds for any account of level 1.
- A migration with a far-ahead UIDVALIDITY is undone.
- A folder is renamed onto a name that 509fc70 renamed away.
