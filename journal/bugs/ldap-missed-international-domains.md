# LDAP users in an international domain could not log in

**What broke.** Their right password was called wrong.

**Found by** review.

**Cause.** The filter was given the address with its domain in Unicode, and LDAP's `mail` holds only ASCII.

**Fix.** The search is for either form, Unicode or Punycode. It costs nothing.

**Test.** `test_an_ldap_entry_opens_one_account_however_it_is_spelled`.
