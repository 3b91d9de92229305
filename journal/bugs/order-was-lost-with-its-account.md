# A suspension or a hold was lost with its account

**Found by** the tester of the fixes to accounts.

**How it showed.** A forcing undid an account's creation and its suspension or hold. Nothing named the order. After `confirm-accounts` the user got in by a first login, or the account was not held.

**Cause.** A note counted only for an account that had been through the forcing.

**Fix.** A suspension and a hold also bind an account that is added anew. If it is missing, confirming adds it with no usable password, and says so. A later deletion replaces the note of a suspension.

**Cost.** Logins to accounts that were added after a forcing or a restore now take the same extra calls as the older ones.

**Left.** The order is not made up for if its address has become an alias.

**Test.** `test_a_suspension_and_a_hold_outlast_the_loss_of_their_accounts`.
