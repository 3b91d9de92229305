# A moved account was lifted twice

**Fault.** A database's first timeline is named zero, so its first restore or forcing adds a whole lift, about 257 million. An account
that had had one, moved to a new database, and had another there, was lifted twice. A restore to before the move then lowered its UIDVALIDITY.

| Option | Outcome |
|---|---|
| An added database begins in a timeline as high as any other's | We had noted this as the fix, wrongly. An account from a source that was never forced then counts from that high timeline. A restore to before the move lifts it, and one to after it lowers it |
| Every forcing goes above all databases' timelines | Each forcing uses up a gap, and there are about 500 |
| Each database stores an offset when it is settled | A restore could not see it in the archive's names |
| **The account keeps counting from its source's timeline, and later timelines begin above that** | Built |

Only the last was built. Before a move to a lower timeline, the mover notes the source's in the membership, which every node saves. A forcing goes above that.
A restore from an archive that has seen a growth goes above the timelines of all its databases.
A timeline that is not above the source's all the same counts from the target's, as before, so no value repeats.

**Tests.** `a_third_restore_to_before_a_move_raises_the_uid_validity`, `a_target_that_is_forced_on_below_its_sources_timeline_repeats_no_uid_validity`,
and `test_a_restore_to_before_a_growth_outranks_forcings_on_both_sides_of_it`. The simulator's `growth` now forces each database on by its own timeline and that floor alone.

**A miss.** An address that was deleted, and added again at the target, counted from the target's graveyard, and so was lifted twice too.
What is remembered of a moved address now has its last value, and the next account goes on from there:
`an_address_that_is_added_again_at_its_target_stays_below_a_later_restore_of_its_source`.

**Two more cases** needed [a mark outside the database](../validity-marks.md). `upgrade finish` leaves one for the first, and `database grow` for the second (`test_an_account_that_was_added_after_a_growth_is_higher_when_it_is_added_again`).

- The account moved before level 4. Apps may have seen its double lift, and a state from before the move knows nothing of that.
- The address was first added at the target, a restore goes back to before it existed, and an operator adds it anew. The restored state has never heard of it,
  and its database's count began at another time than the target's.
