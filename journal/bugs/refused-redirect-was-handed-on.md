# An account's script could discard what the site's had failed to redirect

**Found by** the tester of clients and connectors.

**How it showed.** The site's script only redirected, and the relay said 550. The account's script then ran and discarded, so the message was nowhere, and nobody was told.

**Cause.** The fallback to INBOX became an ordinary `keep`, which hands the message to the next script.

**Fix.** Only a script's own `keep` hands it on.

**Cost.** Such a message is not filtered by the account's script.

**Test.** `test_the_account_cannot_discard_what_is_kept_since_the_sites_redirect_was_refused`.
