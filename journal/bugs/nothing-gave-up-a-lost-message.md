# Nothing gave up a message that no source would ever have

**Found by** review. Its mailbox stayed read-only, and `archive flush` kept failing. The only way out was to delete the account.

**Cause.** Quarantine refuses every change, an expunge too. That is right until somebody knows that no source will return, and only an operator can.

**Fix** (`model/giving_up.rs`). `user salvage --accept-data-loss` exports, lists what is lost, and sends `GiveUp` for each such message. The active expunges it only if one of its
pages is lost just then. With the last copy of the message the ledger calls the page deleted mail, in the same transaction, and it is freed and so made sound.

**Tests.** `a_mailbox_takes_mail_again_once_its_lost_message_is_given_up`, `a_long_message_is_given_up_with_its_last_copy_even_across_a_crash`, and
`test_a_lost_message_is_given_up_with_consent_and_the_archive_goes_on`.

**Cost.** A new flag, and a new change between nodes. The whole message goes, with its pages that were sound. A long change that the quarantine had stopped is finished first.
A lost page of a mailbox's index cannot be given up alone, since counts, bitmaps and entries would disagree: the account is deleted, added and migrated from the export.
