# Mail bounced for accounts that had been undone

**What broke.** A forced activation or a restore undoes the newest accounts, and `restore --database` leaves whole databases empty.
Mail for those accounts then got `550`, and was gone.

**Found by** review. The guide admitted it.

**Cause.** A directory without the address was taken as proof that there is no such user.

**Fix.** In a new timeline, an unknown recipient gets `451` until `candor database confirm-accounts` has noted that timeline in the
database. A database that a restore leaves empty starts a timeline too. An account that vanishes between RCPT and the final dot gets `451`.

**Cost.** One more step for the operator, named by the forcing, the restore and the status. Until then mail for `user+detail` waits too,
if that whole name falls to such a database: it may have been somebody else's account. A database that was forced or restored by an
earlier build needs the step once. One new key among the receipts.

**Tests.** `test_unknown_addresses_bounce_again_only_on_the_operators_word`, `test_mail_for_a_database_that_was_left_empty_waits`.
