# An empty default folder kept a migrated folder's use

**Found by** the tester of upgrades. After a pass over a Maildir, `Sent Items` had no use, and the empty `Sent` was still `\Sent`.

**Cause.** The pass took the use from the default folder, which then got it back by its name.

**Fix.** The source's folder is given the use first (`names::wanted_uses`).

**Cost.** None.

**Test.** `test_migration_folders.Uses`.
