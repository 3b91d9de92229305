# A Maildir's names ignored the account's separator

**Found by** the tester of the operator's tools. With the separator `.`, `Tax 2025/26` came in as `Tax 2025.26`, and Dovecot could not open its export. `--exclude INBOX.Spam` excluded nothing.

**Cause.** Candor stores a slash within a level as the account's separator. The code for Maildirs knew nothing of that.

**Fix.** `folder_name`, `stored_name` and the exclusions take the namespace. A slash without `--separator` makes the account `renumbered`.

**Cost.** None.

**Test.** `test_migration_folders.FromFiles`: `test_a_slash_in_a_name_survives_the_way_in_and_the_way_back` and `test_a_folder_can_be_excluded_by_the_name_that_apps_show`.
