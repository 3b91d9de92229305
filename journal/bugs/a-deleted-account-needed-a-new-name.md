# Confirming demanded a new name for a deleted account

**Found by** a reviewer of the known issues.

**What broke.** A forcing brought back a renamed account whose name was in use again.

**Cause.** The check for accounts without a name did not look at undone deletions.

**Fix.** Such an account needs no name, and can be deleted again by its first address.

**Cost.** None.

**Tests.** `test_a_deleted_account_that_comes_back_needs_no_new_name`.
