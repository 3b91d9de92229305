# A stopped redirect dropped the last copy of its message

**Found by** the tester of clients.

**How it showed.** An intruder's script had `redirect :copy`, and the intruder expunged the copy. `user suspend` then left only a notice in INBOX.

**Cause.** Whether a folder had the message was noted once, at delivery.

**Fix.** When a stopped redirect is given up, INBOX gets the message if only the outbox still refers to it. A redirect that the relay refuses brings back nothing that its owner has deleted.

**Cost.** One look at the outbox for each stopped redirect.

**Tests.** `stopped_redirects_return_their_message_once_if_its_copies_are_gone`.
