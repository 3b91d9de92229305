# Lost receipts passed for a confirmation of the accounts

**Found by** reading the code, and shown by the tester of the known bugs.

**How it showed.** After `database give-up-accounts`, the page of receipts was lost on every copy too. Mail for those accounts then got `550`, though nobody had run `confirm-accounts`.

**Cause.** The mark of doubt lies among the receipts, and a database that was never forced counts as confirmed without one.

**Fix.** Giving accounts up also leaves a trace in the graveyard. When the receipts are made anew, and that trace is there or unreadable, the doubt is raised again.

**Cost.** After such a second loss the operator may have to confirm twice.

**Test.** `mail_for_accounts_that_were_given_up_still_waits_once_the_receipts_are_lost`.
