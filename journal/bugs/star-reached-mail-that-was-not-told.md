# `*` reached mail that the client had not been told of

`UID STORE 1:* +FLAGS (\Deleted)` and `EXPUNGE` destroyed a message that had come since the session's last command. **Found by** the tester of clients and connectors.

**Cause.** The session read the folder's news first, and then took `*` for the last message. [The earlier fix](star-reached-mail-that-was-not-named.md) covered only expunges.

**Fix.** `*` is taken before the news. If mail has come and `n:*` spells out a higher UID, `*` is that one, so it reaches nothing below `n`.

**A gap in the first fix,** found by the tester who attacked it. Any spelled number raised `*`: so `1:*` still destroyed the first message of a folder that had seemed empty, and `1:*,900` all new mail up to 900. Now only the `n` of `n:*` does, if it is above 1.

**A second gap,** found by the tester of clients and connectors. A set had one `*` for all its ranges, so `1:*,200:*` destroyed all new mail up to 200. Now each `n:*` reaches what it would alone.
So does a lone `*` beside it, which `*,5:*` had left out, as the tester who attacked that fix found.

**Test.** `a_star_by_uid_spares_mail_that_the_client_has_not_heard_of`, `a_star_by_uid_spares_the_first_message_of_a_folder_that_seemed_empty`. **Cost.** None.
