# A range of accounts that began within a letter could not be given up

**Found by** attacking [`give-up-accounts`](nothing-gave-up-a-lost-list-of-accounts.md) with addresses that are not ASCII. It showed a wrong range, and always answered "that page is no longer lost".

**Cause.** The key that parts two leaves is cut as short as can be. Half a letter was turned into U+FFFD, which leads to another leaf.

**Fix** (`model/owners.rs`). It is completed to the lowest letter that begins so.

**Test.** `accounts_are_given_up_though_their_range_begins_within_a_letter`. **Cost.** None.
