# LDAP's check of spelling matched a part of an address

**Found by** the tester of connectors.

**What broke.** slapd takes the ligature `ĳ` for `ij`. An entry with `rĳk@` and `van.rijk@` opened the account `rijk@`. If that had an entry too, both users always got `UNAVAILABLE`.

**Cause.** The check looked for the address anywhere in a value. And it came after the demand for one entry.

**Fix.** A value is split at spaces and `:;,<>`, and one piece must equal the address. Entries that spell it otherwise are dropped first.

**Cost.** A search asks for up to 16 entries. Where an entry is not ASCII, a filter must not join the address to other text by other characters.

**Tests.** `test_addresses_that_only_ldap_takes_for_one_stay_apart`, `an_entry_opens_only_the_account_that_it_spells`.
