# An undone suspension or hold was dropped if its address had become an alias

**Found by** reading the fix for orders that were lost with their account.

**How it showed.** A forcing undid an account and its suspension. The address was then given to another account, as a name or an alias. It logged in, and `confirm-accounts` said nothing.

**Cause.** Only an account at that very address, or an unused address, counted as lacking the order.

**Fix.** Logins under that name wait. Candor cannot know whether the alias leads to the same person, so confirming is refused until that account has the order, or the alias is gone.

**Cost.** A login under a new name takes one more call.

**Tests.** `test_an_order_whose_address_has_become_an_alias_is_left_to_the_operator`.
