# `*` reached mail that the client had not been told of

`UID STORE 1:* +FLAGS (\Deleted)` and `EXPUNGE` destroyed a message that had come since the session's last command. **Found by** the tester of clients and connectors, in session 3.

**Cause.** The session read the folder's news first, and then took `*` for the last message. [The earlier fix](star-reached-mail-that-was-not-named.md) covered only expunges.

**Fix.** `*` is taken before the news. If mail has come and the command spells out a higher UID, `*` is that one, so `n:*` reaches nothing below `n`.

**Test.** `a_star_by_uid_spares_mail_that_the_client_has_not_heard_of`. **Cost.** None.
