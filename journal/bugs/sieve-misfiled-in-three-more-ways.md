# Sieve misfiled mail in three more ways

**Found by** the tester of mail apps.

| what broke | cause | fix | test |
|---|---|---|---|
| Ten `body` rules failed on large mail with a tiny encoded attached message | Each rule scanned the whole mail again, and paid for it. The fix for such messages brought that in | They are found once | `test_an_encoded_attached_message_does_not_make_each_rule_scan_the_whole_mail` |
| `mailboxexists "Inbox/Work"` denied a folder that `fileinto` found | It compared the name as it was written | It uses the mailbox's own spelling | `test_a_folder_exists_under_each_spelling_that_fileinto_takes` |
| Mail that two addresses rejected was kept, if the site's folder was missing | One made the copy for the other | [They take turns](missing-folder-cost-another-address-its-filing.md) | `test_mail_that_two_addresses_reject_is_not_kept_for_want_of_the_sites_folder` |

**Cost.** None.

The same tester saw a rejected delivery's event deny the site's copy. It now names it: `test_an_account_rejects_mail_of_which_the_site_keeps_a_copy`.
Taking turns also ended two more of its finds: a bounce near the quota, and two fallback copies in INBOX.
