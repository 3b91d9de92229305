# A quarantined account's UIDVALIDITY fell

**Found by** the developer of the [marks](../validity-marks.md), by reading.

**How it showed.** A forcing or a restore undid an account's migration, and the account had a lost page. Its folders kept a value below the one that apps had seen, also after the quarantine.

**Cause.** A quarantine refused the change that raises the values, like any other. Once the accounts are confirmed, nothing tries again.

**Fix.** That change passes a quarantine. It writes only the folders' records and the header, and most lost pages hold a message.

**Cost.** None.

**Test.** `an_account_that_has_lost_a_message_is_raised_and_stays_quarantined`.

## What was left

Level 6 has closed this, by [a floor that applies when reading](../timeline-record.md). The test below went with it.

The change is refused if the lost page holds those records, or if the quarantine has stopped a long change half way. If the accounts are confirmed before that page is back, the value stays low:
`an_account_whose_folders_were_on_a_lost_page_is_raised_once_that_is_back`. That is the attempt above, failing.

Two other ways were only reasoned about. If `confirm-accounts` waited for the page, a cluster with legal holds could not even delete the account, since that needs the confirmation.
A floor in the account's listing would have to be read by every login, and stored at whatever level a restore has gone back to.
