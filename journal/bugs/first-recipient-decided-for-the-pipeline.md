# The first recipients decided for a whole pipeline

**What broke.** If a crowded node did not admit the first recipient's account, all RCPTs behind it got "try again". And 70 details of a busy account with a quota,
named first, held up another recipient for 170 s. **Found by** the tester of clients and connectors.

**Cause.** One account asked for the message's pass. And [the short patience](busy-recipient-held-up-the-others.md) needed another account among the 64 RCPTs that are looked up at once.

**Fix** (`lmtp/session.rs`). After a refusal the next account asks, for up to 8 s. Once a pipeline is too long to be seen whole, all further look-ups share 8 s.

**Tests.** `a_recipient_that_is_not_admitted_takes_no_other_account_with_it`, `many_details_of_a_busy_recipient_hold_up_no_other_account_for_long`.

**Cost.** Under overload a message for several accounts has several chances, as it had without pipelining. A long list of one busy account's details gets `451` after 8 s, not 4 minutes.
