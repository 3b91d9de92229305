# A first login took an address that a forcing had undone

**Found by** the tester of connectors.

**What broke.** A forcing undid the rename of an LDAP user. Her phone logged in under the new name, which made an empty account. Her waiting mail went there, and the rename could not be repeated.

**Cause.** With `create_accounts`, the gate made an account for any unused address. It never asked whether the database's accounts were in doubt.

**Fix.** The gate asks first, and answers "try again" until `confirm-accounts`. That holds for LDAP and tokens, and after a restore too.

**Cost.** A new user cannot log in until the accounts are confirmed. A first login takes two more reads.

**Left.** The question and the creation are two calls. That is enough: an address that was unused while the accounts were confirmed has nothing that a forcing could undo, unless it is both taken and undone between the two.

**Tests.** `test_a_first_login_waits_until_the_accounts_of_a_forced_database_are_confirmed`.
