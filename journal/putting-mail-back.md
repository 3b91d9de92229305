# Putting back mail from a set-aside copy

**The problem.** A forced activation gives up mail, and the copy that has it may return an hour later. Its files were kept, but nothing could read mail out of them.

| option | verdict |
|---|---|
| Start a second cluster on the entry, and migrate from it | It needs three copies, and the same secret and id as production. Not tried |
| Replay the entry's last records onto the database | Records are bytes of pages, which have changed since |
| **Read the entry as `user restore` reads the archive** | Chosen. `store::SetAsideSnapshot` gives checked pages at the end of the entry's log, `mail::Offline` answers queries from them, and the code that doubles nothing is shared |

The pages cross the links, so any node takes the command. The same question lets repair read an entry on a node that has no copy of that database any more.

**Lost or deleted?** A restore from the archive wants deleted mail back. This command runs over 12,000 accounts at once, and does not. No message says at which position of the log it came, and the
state at the fork is gone. Dates say nothing, since APPEND sets them. UIDs rise, though: whatever lies below a message that both sides have was there before the fork. That rule stops at
the first UID which names two different messages. That was [not safe](bugs/put-back-took-lost-mail-for-deleted.md), so folders now record where a timeline began.

**Whose account?** An address that was added after the fork may be another person's, so it gets mail only with `--same-owner`. No account is made, since one that is missing may have been deleted on purpose.

**Limits.** It lists every account's messages on both sides, and was not timed on a large database. An account that was amid a long change cannot be read.
