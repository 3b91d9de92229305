# One long folder name stopped every export and salvage

**Found by** the tester of the operator's tools. With a folder of 97 Russian letters, `user export` and `user salvage` wrote nothing. A quarantined mailbox cannot rename it, so it stayed read-only.

**Cause.** A Maildir++ has the whole name in that of one directory, which takes 255 bytes. Candor allows 1,000.

**Fix** (`maildir/export.rs`). Such a folder keeps the start of its name, and gets a digest of the whole. The report gives both names.

**Test.** `an_export_shortens_names_that_no_directory_can_have_and_says_so`.

**Cost.** Such an export still ends with exit code 1, since it differs from the account. A subscription keeps the long name.
