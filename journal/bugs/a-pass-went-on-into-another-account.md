# A pass went on into another person's account

**Found by** the tester of the operator's tools, from reading. If an address was deleted and added again during a migration, the rest of the mail went to its new holder.

**Cause.** Each call named only the address.

**Fix.** Each answer names the account, and the command sends the first of those with every later call. A node refuses the call if the address is now another's. Exports do the same.

At first the node checked only just before the call, which left out the calls that were under way at the moment of the change. Now each call carries the account's incarnation, which its transaction checks.

**Cost.** One more query for each call.

**Test.** `test_a_pass_ends_if_its_address_changes_hands`, and `test_it_does_not_reach_the_next_holder_of_its_address`.
