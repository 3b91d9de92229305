# Password logins did not note whether the LDAP entry is gone

**What broke.** While LDAP was down, a removed user's app password worked on a node that had seen the entry gone at a password login.
And a user whose entry was back stayed shut out on a node that had since let in their password. **Found by** the tester of clients and connectors.

**Cause.** Only logins with an app password kept the list of entries that are gone.

**Fix** (`auth/ldap`). Every search that is answered does. A name without an account is not listed, so guessing cannot fill memory.

**Tests.** `test_a_password_login_tells_a_node_that_the_ldap_entry_is_gone`, and `..._is_back`.

**Cost.** One address in memory for each such account. The list is still each node's own, and ends with its process.

**What the fix missed.** It noted the entry only after the bind, so a slow bind wiped out newer word that the entry was gone.
Found by the tester of the latest fixes. Now it is noted when the search is answered.
Test: `a_slow_bind_does_not_wipe_out_newer_word_that_the_entry_is_gone`.
