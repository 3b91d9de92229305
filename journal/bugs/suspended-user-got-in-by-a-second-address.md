# A suspended LDAP user got a new account under a second address

**Found by** the tester of delivery.

**What broke.** With `create_accounts`, a suspended user logged in under the entry's other `mail` value. The same tester saw that an entry with 2,000 values always got `UNAVAILABLE`.

**Cause.** The gate looked only at the account of the name given. An LDAP reply could have 64 KiB.

**Fix.** Before a password makes an account, the gate looks up every address of the entry, and refuses if one leads to a suspended account. The replies to one request may have 1 MiB, and the log names that limit.

**Cost.** A first login takes one more search, and a read for each address.

**Left.** Accounts that exist already are suspended one by one. A filter with `%n` alone opens that name in every domain, as the manual says.

**Tests.** `test_a_suspended_user_gets_no_new_account_under_another_address_of_the_entry`, `test_an_entry_with_thousands_of_addresses_logs_in`.
