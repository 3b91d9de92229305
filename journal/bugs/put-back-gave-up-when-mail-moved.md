# `put-back` gave up an account whose clients moved mail

**Found by** two testers who checked a record of clients' requests.

**How it showed.** Under load, nine of nine runs said "the message has been expunged", put nothing back, and exited with 1.

**Cause.** The comparison lists the live account, and then reads each message that looks like a missing one. One that had moved in between ended the whole account. `user restore` shares that code.

**Fix.** Only the messages of that date and size stay unsettled. The account is listed again for them, up to 32 times. Repeating the whole comparison would not end in a busy account.

**Cost.** One listing for each repeat.

**Test.** `a_message_that_is_moved_just_before_it_is_compared_is_found_again`.

**Again,** where hidden mail and mail of the outbox are compared with the live account. The tester of this fix found that by reading. Both now list the account again in the same way
(`hidden_mail_is_found_in_a_folder_though_it_moves`, `mail_of_the_outbox_is_found_in_a_folder_though_it_moves`).
