# Mail bounced for an address that had been a deleted account's alias

**Found by** the tester of the operator's tools.

**What broke.** A forcing undid the address's new use, and its mail got `550` before the accounts were confirmed.

**Cause.** The refusal came from the deleted account's database, which was in no doubt.

**Fix.** A database in doubt names no alias.

**Cost.** See [the decision](../waiting-for-the-operator.md#what-it-costs).

**Tests.** `test_mail_does_not_bounce_for_an_address_that_had_been_a_deleted_accounts_alias`.
