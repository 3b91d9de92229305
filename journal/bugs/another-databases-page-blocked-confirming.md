# Another database's lost page kept a forced one closed

**Found by** the tester of the operator's tools.

**What broke.** Confirming said that some database did not answer, and named none.

**Cause.** It read every database's list of accounts, to find lost login names, and gave up at any failure.

**Fix.** It opens mail and logins, and names the database. Mail for unknown addresses waits until a later confirmation can read that page, since it may list their accounts.

**Cost.** Adding an account to the forced database is still refused meanwhile, in a cluster that has had a rename.

**Tests.** `test_another_databases_lost_page_holds_up_only_unknown_addresses`.
