# A late FETCH marked new mail as read again

**Found by** the tester of clients and connectors. A client sent `UID FETCH 1:* BODY[]` and left behind a partition. A message came, and its owner read it and marked it as unread. The FETCH then arrived, and set `\Seen`.

**Cause.** The server asked for the client only if a message that the client knew of had changed. One that came later counted as untouched.

**Fix.** Any unseen message with a later MODSEQ than the client knows makes the server ask. A message does not keep the MODSEQ of its arrival, so new mail that nobody has touched cannot be told apart.

**Cost.** One round trip to the client, for a FETCH that sets `\Seen` on mail that the client has not been told of.

**Test.** `test_and_before_a_fetch_marks_mail_as_read_that_it_was_not_told_of`.
