# A refused rename left an alias

**Found by** the tester of the fixes to accounts.

**How it showed.** Before `upgrade finish`, a rename to a deleted user's name was refused. Yet that user's mail then went to the other account, and the alias could not be deleted.

**Cause.** The name was claimed before the check that refuses.

**Fix.** The check also runs before the claim.

**Cost.** One read, until the upgrade is finished.

**Left.** An account that is both added and deleted between that check and the claim still leaves the alias.

**Test.** `test_a_name_changes_hands_only_once_the_upgrade_is_finished`.
