# An expunge that the operator's consent finished left its mailbox quarantined

**Found by** reading the [fix that gives up a message](nothing-gave-up-a-lost-message.md). That first finishes a long change which the quarantine has stopped. If this expunged
the long message that had the lost page, nothing was left to give up, and the mailbox stayed read-only for good.

**Cause.** The page was still listed as the mailbox's, and tidying, which would have freed it, passes such a mailbox over.

**Fix** (`Quarantine::search_again`). When the long change ends, the owners of the mailbox's lost pages are looked for again.

**Test.** `a_mailbox_takes_mail_again_if_a_stopped_expunge_takes_its_lost_message`.

**Cost.** One more walk of the mailbox. An active that dies during it leaves the old entry, and the account must then be deleted and migrated from its export.
