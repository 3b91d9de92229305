# `user restore` went by what a name means today

**Found by** the tester of upgrades and names.

**What broke.** After one account was deleted and another renamed to its address, a restore of that address brought back the second one's expunged mail, and none of the first's.

**Cause.** The name was resolved in the present directory only.

**Fix.** It is also resolved in the archive (`user_restore::source`). If the two differ, the restore is refused and names the old account. With `--same-owner` that account's mail goes to the present one.

**Cost.** For a renamed account, the log is read twice.

**Test.** `test_a_name_means_the_account_that_had_it_at_that_time`.
