# Old nodes called the password of a newly imported hash wrong

**Found by** the tester of the fixes to accounts.

**How it showed.** Amid an upgrade a new node imported a salt with a `+`. Nodes of 0.3.0 refused its password.

**Cause.** The wider forms of hashes did not wait for the format level.

**Fix.** The admin API refuses them below level 5, and says why.

**Cost.** Such users are imported after the upgrade.

**Test.** `test_a_hash_that_older_nodes_cannot_check_is_taken_only_once_the_upgrade_is_finished`.
