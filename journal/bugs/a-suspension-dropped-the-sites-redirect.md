# A suspension dropped the site's redirect, and told the user its address

**Found by** the tester of clients.

**How it showed.** The site's script sent a copy to a journal, and included the account's. After `user suspend` a waiting copy was given up, and INBOX got a notice with the journal's address. If the `include` was not optional, the site's whole script failed during a suspension.

**Cause.** Sendings counted as the site's for a whole script or not at all. A suspended account's scripts counted as missing.

**Fix.** The interpreter notes which sendings were asked for while no personal script was running. A suspended account's scripts count as empty.

**Cost.** None was measured.

**Tests.** `test_a_site_that_includes_the_accounts_script_keeps_its_own_mail`.
