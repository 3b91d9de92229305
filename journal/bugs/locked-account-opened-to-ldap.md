# An account that was restored without a password opened to LDAP's

**Found by** the tester of connectors.

**What broke.** After `user resume`, the LDAP entry of that address logged in, though it may be a later owner's.

**Cause.** The account was locked with the mark that leaves an account to LDAP.

**Fix.** It gets a hash that no password fits.

**Cost.** An account that was LDAP's needs `candor user passwd --external` again.

**Test.** `test_an_account_that_returns_without_a_password_is_not_ldaps`.
