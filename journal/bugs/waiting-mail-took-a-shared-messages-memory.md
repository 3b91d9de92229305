# One account's waiting mail took the memory of a message for several

Behind a long change, deliveries filled their account's share of memory. A message that named it first waited 30 s, and its other recipients got `451` too. **Found by** the tester of clients and connectors.

**Cause.** A message counted against its first recipient's share, which that account's own mail may hold for 4 minutes.

**Fix** (`intake/budget.rs`). Messages for several accounts have a share apart, still by the first. Each of them waits some 10 s at most for a long change.

**Test.** `an_accounts_own_mail_holds_up_none_that_is_for_others_too`.

**Cost.** An account can have 8 MiB more of the node's 128. Over 8 MiB of such messages at once still take turns.
