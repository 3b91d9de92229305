# A restore took a new holder for a new password

**Found by** the tester of the operator's tools.

**What broke.** The operator repeated that "new password", and the new holder read the earlier one's mail. With equal hashes the restore named nothing.

**Cause.** It compared the accounts' ids only for external accounts.

**Fix.** It compares their owners: the account's id, or that of the deleted one from which `user restore` made it.

**Cost.** One more read of the list of deleted accounts for each account compared.

**Tests.** `test_earlier_holders.Restored`.
