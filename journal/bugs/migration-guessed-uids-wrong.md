# A migration guessed UIDs wrong, and said `identical`

**What broke.** Two files in `new/` had one second and one size, and Dovecot had not numbered them. A pass over the Maildir gave them each other's UIDs.
The user deleted one, and the final pass over IMAP expunged the other. **Found** by the tester of the operator's tools.

**Cause.** We took Dovecot to number such files by name. It goes by the seconds and the `M` microseconds, and Postfix puts the inode before those.
And a later pass doubted a UID only if its date differed.

**Fix.** Files are sorted as Dovecot does. That is still a guess, so a later pass compares by content what may have come from a Maildir and can't be told
apart otherwise: messages that share date and size, and those of the folder's last second if the source has numbered more. If one differs, the folder is
not changed, and the account fails until `--replace`.

**Two gaps,** found by the tester who attacked this fix. A twin that came late shifted the later UIDs, and the user deleted the one whose date would have
shown that. So the second before each message that a pass expunges is compared too. And the comparison failed an account for a NUL, which the file has and
IMAP sends as 0x80. It now takes the two for equal. The check after a pass, if it reads all mail, still reports that difference.

**Cost.** Each later pass reads those messages from both sides, also from a server without CONDSTORE. If a copy of the files gave all one date, that can be most of them.

**Tests.** `new_files_get_their_uids_in_dovecots_order`, `a_uid_that_was_guessed_wrong_is_noticed_though_date_and_size_agree`,
`a_uid_that_was_guessed_wrong_is_noticed_though_the_next_one_is_expunged`, `a_message_is_the_same_though_imap_replaces_its_nul`.

**A new bug of that fix,** found by the rerun of the earlier proofs. Two passes and the last over 20,000 messages that look alike took 88 s, not 7. Nothing was quadratic:
each message was one request to the cluster. They are now read in batches, and it takes 8 s. A folder that a broken pass has left closed still gives them one by one.
Test: `messages_that_look_alike_are_not_asked_for_one_by_one`.
