# An export or a salvage exited with 0 though it lacked parts

**Found by** the design review and the tester of the archive. A salvage exited with 0 without the scripts, said nothing of a lost list of hidden or kept mail, and did not name the namespace.
An export exited with 0 without hidden mail.

**Cause.** Each command had its own list of what an account has, and another for its exit code.

**Fix.** Export, salvage, migration, `user restore` and `put-back` match on `AccountPart` without a wildcard. Export and salvage share that code, and both their lines and their exit codes come from its `Gap`s.
What a legal hold has kept is named but is no failure, since its owner had deleted it, and `hold export` is for that.
A restore into an account that was added again names a lost namespace, and no longer lets a default folder's use expire the mail that it puts there.

**Cost.** The export of an account with hidden mail exits with 1 until that is put back or destroyed.

**Test.** `test_account_parts`.
