# A token made an account for a suspended user's second address

**Found by** the tester of the fixes to accounts.

**How it showed.** By reading the code. With LDAP, OAuth and `create_accounts`, only a password was checked against the entry's other addresses.

**Cause.** Tokens took another path to the account's creation.

**Fix.** Both paths make the check. A token's user need not have an entry.

**Cost.** Where LDAP is set up, a first login by token now waits while LDAP is away.

**Test.** `test_a_token_makes_no_account_for_another_address_of_a_suspended_users_entry`.
