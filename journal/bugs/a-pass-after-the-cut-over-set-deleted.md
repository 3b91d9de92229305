# A pass after the cut-over set `\Deleted`

**Found by** the tester of upgrades. A purge of the old server had marked its mail. A pass copied the marks and said `identical`, and the user's next CLOSE destroyed the only live copy.

**Cause.** After the cut-over a pass held back expunges, but still mirrored flags, subscriptions and special uses. So it could also make a folder Trash again, and have it expire.

**Fix.** Flags are only added, and `\Deleted` never (`cut_over::only_add_flags`). What is held back fails the account. `--replace` refuses a folder whose mail the source has marked.
Subscriptions and uses are set only for folders that the pass brings anew.

**Cost.** A flag that a user takes away at the source after the cut-over needs `--allow-deletions`.

**Test.** `test_migration_cut_over`: `test_a_purge_that_has_only_marked_its_mail_marks_none_here` and `test_a_later_pass_gives_uses_and_subscriptions_only_to_new_folders`.
