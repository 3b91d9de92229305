# After a second restore, an account's aliases led nowhere

**Found by** the tester of growth and names.

**How it showed.** An account was restored, deleted again, and restored once more. If another account had had the address in between, mail to its aliases got `550`.

**Cause.** An alias has the id of the account for which it was added, and each restore makes a new id. Only the address's record of the last deletion tied them together,
and the other account's deletion replaced that.

**Fix.** From level 5 on, that record also keeps the ids of earlier owners who had aliases and were restored, as many as fit. A restore takes its own back from there.

**Cost.** About 14 bytes for each restore of such an address.

**Test.** `an_alias_leads_to_its_account_after_restores_past_other_owners`.
