# A growth turned a busy account's neighbours away

**Found by** the tester of the core. One account moved 262,144 messages between folders during a growth. Deliveries to other accounts got `451`, with no fault anywhere.

**Cause.** The mover kept up to 64 accounts closed until its last pass ended, for up to a minute. Calls give up after 10 s.

**Fix.** A closure ends after 5 s, and the pass goes on with the accounts open. After three such closures the slots move one by one. Only the last try at a single slot may take a minute.

**Cost.** Such accounts are copied twice. An account that changes that fast can itself still get "try again", and so can others of its slot.

**Test.** The simulator's `no_change_fails_beside_accounts_that_take_long_to_copy`.
