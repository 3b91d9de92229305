# Commands that make several calls

**Problem.** A POP3 QUIT was two changes, and a COPY by sequence number a check and a change. Another session could come between them. So every command was read for the same shape.

**Choice.** A check that decides what a change does belongs in that change's transaction. A lock on the mailbox across calls was not tried: it would need a timeout for dead senders, and then be no lock.

| command | calls | verdict |
|---|---|---|
| POP3 QUIT, deleting | flag, expunge | Now one `Remove` |
| POP3 QUIT, marking | remove, then `\Seen` on other messages | They touch different messages, and the manual gives the flag as a later step that may fail |
| COPY, MOVE by number | look, copy | Now one `CopyAll` |
| Conditional STORE | store, read the news | The verdict now comes from the change alone |
| A change by UID with `*` or a far UID | read the news, change | The first call only turns the set into UIDs. Mail that comes between them is left alone, like any that the client was not told of |
| DELETE, EXPUNGE, CLOSE | a checked change, then perhaps the plain one | The first does all or nothing, and the second follows only nothing |
| FETCH that sets `\Seen` | read, store, for each batch | Meant so: a download that breaks off leaves the rest unread. Flags and MODSEQ now always come from one read |
| CREATE | create, read the MAILBOXID | If another session deletes and makes the name again between them, the id is the new folder's. Still open |
| APPEND, MULTIAPPEND, a long delivery | pieces, one change | Nobody can see a piece |
| Pipelined STORE, COPY, MOVE, APPEND | one change for the run | If it is refused, nothing was made, and each goes alone |
| RENAME, SUBSCRIBE, ManageSieve's changes | one change | |
| LMTP | look up at RCPT, save after the dot | The change checks the quota and the folders again. A script that is replaced between them still runs on that message |
| Sieve's `redirect`, `vacation` | note, send, note | A relay can be in no transaction. A repeat is marked |
| Sieve's `duplicate` | look, save, note | Two copies at once may both pass, as the manual says |
| Sieve's `mailboxexists` | look, file | If the folder has gone, the message is kept in INBOX |
