# A name went back to a deleted account, and confirming said nothing

**Found by** the tester of the fixes for disks and names.

**What broke.** An account was deleted, and one in another database was renamed to its address. A forcing of the first database undid both. `confirm-accounts` exited with 0, though the renamed account had no login and its mail went to the other.

**Cause.** Confirming looked for accounts without a name only in its own database, and put a name back only if it was free.

**Fix.** It also refuses for an account whose name lies in that database. Once the operator has deleted the revived account or alias again, confirming puts the name back.

**Cost.** Until then, mail for that name goes to its earlier owner. The same tester found that the check also demands a name for an account whose deletion was undone. That is open.

**Tests.** `test_an_account_whose_name_has_gone_back_to_a_deleted_one_is_named`.
