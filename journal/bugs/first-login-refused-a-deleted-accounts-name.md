# A first login did not make a deleted account again if it had been renamed

**Found by** the tester of connectors.

**What broke.** With `create_accounts`, the right password got `AUTHENTICATIONFAILED`.

**Cause.** A new name is stored as an alias, which outlasts its account. A first login replaced no alias.

**Fix.** It replaces one that a rename had claimed, if its account is surely deleted. A plain alias stays.

**Cost.** As after `user add`, the deleted account can then be restored only by its first address.

**Tests.** `test_a_first_login_takes_a_deleted_accounts_name_but_not_its_alias`.
