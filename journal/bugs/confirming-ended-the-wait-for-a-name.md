# Confirming one database ended the wait for a name

**Found by** the tester of the operator's tools.

**What broke.** A forcing of two databases undid a rename. Once the name's database was confirmed, its mail went to the earlier owner or bounced.

**Cause.** Only the account's database looked at the rename.

**Fix.** The name's database has its own note of where the name led. It puts the alias back, or refuses.

**Cost.** One more write to etcd for a rename.

**Tests.** `test_a_new_name_does_not_bounce_if_its_database_is_confirmed_before_its_accounts`, `test_following_the_list`.
