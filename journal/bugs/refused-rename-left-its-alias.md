# A refused rename left its alias

**Found by** reading the fix for names that change hands.

**How it showed.** Of two renames of one account at once, one was refused, but mail for its name reached the account. Before `upgrade finish`, the same could follow if the name was added and deleted meanwhile.

**Cause.** A rename first makes the alias, and nothing took that back.

**Fix.** A rename that fails removes the alias that it made, if the account's version shows that this never was its name, and the rename cannot still succeed.

**Cost.** None. A rename whose outcome is unknown keeps the alias, so that it can be repeated.

**Tests.** `test_a_rename_that_another_has_overtaken_leaves_no_alias`.
