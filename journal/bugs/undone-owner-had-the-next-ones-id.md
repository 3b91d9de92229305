# An owner whom a new timeline had undone had the next one's id

**Found by** attacking [ids beyond the clock](uidvalidity-beyond-the-clock-came-back.md). After a loss an account was added, a forced activation undid that, and the address went to another person.
`user restore --at` of the earlier time took the two for one, and asked for no `--same-owner`. If the second had been deleted, the first one's mail came back under the second one's password.

**Cause.** A restore knew an account by its INBOX's id alone. Ids that are ahead of the clock are the same in every timeline.

**Fix** (`model/former.rs`). It goes by the id and the timelines in which the account lived.

**Test.** `an_owner_whom_a_new_timeline_has_undone_gives_nothing_to_the_next`.

**Cost.** The graveyard's record of an address, which no earlier release has, is longer. After a restore without a known password, a second one from another timeline needs `--same-owner`.

**Fixed.** An account was taken to have lived in every timeline since its own. If a second forced activation went back to the first owner's copies, the timeline between was not one of them.
Now the restore asks the archive in which timeline the account was *created*, and goes by that and the id. A timeline's log is one line, so these name one account
(`an_owner_of_a_timeline_that_was_given_up_gives_nothing_to_an_earlier_one`, `an_account_is_known_again_in_any_timeline_that_it_has_lived_in`).
The guess that it would need the live database's line of timelines was wrong. No record changes, and that second restore needs no `--same-owner` any more, unless an earlier build made the first.
