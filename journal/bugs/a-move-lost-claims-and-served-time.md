# A growth gave `\Recent` twice, and could stop an account's expiry

**Found by** the testers of histories and of upgrades, by reading.

| what went wrong | cause | fix |
|---|---|---|
| A message was recent for one session at the source, and for another at the target | Saving a claim counted as no change, so the mover did not copy the folder again | It counts for the mover |
| The same, for a claim while the slot was closed | It could come after the last copy | A closed slot grants none. The message stays recent for a later session |
| After a failover of the target, the account's Trash and hidden mail outstayed their time | The account's offset rested on seconds that the target had not saved | The target saves them as it takes the account |

**Cost.** A session that first sees a message during its account's move does not see it as recent.

**Tests.** `a_mover_is_told_that_recent_mail_was_claimed`, `recent_mail_of_a_closed_slot_is_left_for_a_later_session`, `a_failover_of_its_target_takes_none_of_the_time_that_an_account_has_brought`.
