# A suspended LDAP user got in under another spelling

**What broke.** With `create_accounts`, a suspended user logged in with a full-width letter, and got a new account with no quota.

**Found by** review.

**Cause.** LDAP's matching rules fold more than `Address` does, and the gate took the client's spelling for the entry's.

**Fix.** The search asks for the attributes that the filter compares. Unless both sides are ASCII, one of them must spell the address as Candor does.

**Wrong guess.** Refusing addresses that change under NFKC. Directories differ: some fold `ß`, and some accents.

**Cost.** A user with an address beyond ASCII is refused if `bind_dn` may search those attributes but not read them.

**Tests.** `an_entry_opens_only_the_account_that_it_spells`, `test_an_ldap_entry_opens_one_account_however_it_is_spelled`.
