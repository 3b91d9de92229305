# An account's script misfiled if the site's included it

**Found by** the tester of clients and connectors.

**How it showed.** The account showed its folders as `INBOX.Bills`. Under the site's `include :personal`, that name was not found, and the mail went to INBOX.

**Cause.** The outermost script decided how all folders were named.

**Fix.** A personal script, and all that it includes, uses the account's names. The site's goes on using the stored ones.

**Test.** `test_an_included_script_of_the_account_names_folders_as_its_apps_do`.
