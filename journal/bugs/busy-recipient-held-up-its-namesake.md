# A busy recipient held up an account that is named like its detail

**What broke.** While `ann@` made a long change, a message for her and the account `ann+team@` waited at RCPT for up to 4 minutes, and the other way round too.
**Found by** the tester of clients and connectors, by reading.

**Cause.** [The short patience](busy-recipient-held-up-the-others.md) needs two accounts, and until they are looked up, both names look like one.

**Fix.** Once any recipient of the message has been found, the other look-ups have 8 s.

**Test.** `a_busy_recipient_does_not_hold_up_its_namesake_for_long`.

**Cost.** If an account begins a long change between the look-ups of two of its details, the second gets `451` after 8 s.

**Still open.** A crowded node asks for the pass under the shorter name, so it refuses `ann+team@` while `ann@` floods. A pass under the whole address would give a flood a new share with each detail,
and looking up first would make calls for mail that is refused: `a_recipient_is_admitted_though_its_namesake_is_not`.

**Fixed later.** If the shorter name is refused, the look-up alone gets a pass under the whole address. An account that it finds is admitted under its own name, and a detail is refused.
So a flood with ever new details costs look-ups that are themselves admitted, and gets no share for its mail.
