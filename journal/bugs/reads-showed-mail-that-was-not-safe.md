# Reads and `duplicate` saw mail that was not safe

**Found by** the review, and shown by the tester of the core. With no third party, a delivery got `451` while IMAP showed the message. Two disks forgot it without a trace. By reading, a script's `duplicate` test would have confirmed the sender's next try.

**Cause.** Two disks committed, and only the replies to changes waited for the third party.

**Fix.** Every answer waits until its account's changes are secured: `database::securing`. So that this seldom holds up a reader, two disks commit only once etcd has just taken a write, where a note is needed.

**Cost.** If etcd fails between such a commit and its note, that mailbox cannot be read until a third party is back. From four nodes on, the first change after a second's pause on two disks takes two round trips to etcd.

**Tests.** `two_disks::a_read_shows_no_mail_that_only_two_disks_know_of`, `two_disks::a_commit_without_a_trace_holds_up_the_readers_of_its_mailbox_and_no_others`, `test_two_disks.Unconfirmed`.
