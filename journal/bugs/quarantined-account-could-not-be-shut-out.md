# A quarantined account could not be shut out

**What broke.** An account with one lost page still logged in, and `user suspend`, `passwd` and `delete` got "try again" for
as long as the page was lost. **Found** by a review.

**Cause.** Quarantine refused every change, also those that write only the directory.

**Fix.** It lets those three through. After a deletion the lost pages count as deleted mail, so the address can be used again.
A new active checks the ledger's mailboxes against the directory, in case the last had no time to note that.

**Cost.** If the lost page holds the mailbox's header, its highest UIDVALIDITY is unknown. The database's new accounts then start
above the present time, and 2²⁰ above the deleted one's first.

**Tests.** `quarantine::tests::access`.
