# A pass over a Maildir skipped folders whose names begin with a dot

**Found by** the tester of the operator's tools. With `LAYOUT=fs`, `..Urgent` and all under `.Clients` stayed behind, and the report said `identical`. An old `subscriptions` file was split at dots.

**Cause.** The survey took every directory with a leading dot for one of Maildir++, and did not look inside. It skipped all that begin with two dots.

**Fix.** `maildir::survey` first searches every directory, so no mail depends on the layout. Then it tells the layout from `maildirfolder` files, the subscriptions and the directories.
If nothing tells, it says so. A first version took a folder that had lost its `cur` for deleted, which an older test caught.

**Cost.** Each folder's own directory is listed too.

**Test.** `test_migration_folders.FromFiles`: `test_names_with_leading_dots_are_kept_in_the_fs_layout` and the three after it.
