# Exports and restores left the outbox behind

**Fault.** After a plain `redirect` that the relay put off, the outbox has the only copy of a message that got `250`. Only its own task read it.

| command | what happened |
|---|---|
| `user export` | It exited with 0, without the message |
| `user salvage` | It named neither whole nor lost redirects. A quarantined mailbox sends none, and the advice for a lost index is to delete the account |
| `user restore` of a deleted account, `database put-back` | Each exited with 0, without the message |
| `restore` | The new cluster sent again what the old one had sent, unmarked: the note of that sending was in the history that it dropped |
| A cluster that was off for over 7 days | It repeated a sending that was in doubt, unmarked: the note had expired |

**Fix.** Whatever takes an account's mail elsewhere does what giving up does: a message that no folder has goes to INBOX. Exports also report each redirect as left out.
A queued redirect records its timeline. From another timeline, or once it is older than a note lasts, it is sent marked.

Queueing it again in `user restore` was the other idea. But the relay may have taken it since, and the script may have been a thief's.

**Left.** Such a message may have been sent after all, and is then one copy too many in INBOX.

**Tests.** `test_outbox_exits`, and `test_a_repeat_is_marked_though_its_note_has_expired`.

**The same for hidden mail.** `user restore` of a deleted account, and `database put-back`, exited with 0 without it. A restore now puts it in its folders, but for what a folder has anyway.
`database put-back` counts it as deleted mail, since the database may have let it expire. Hiding it again would spare the user mail that was expunged on purpose at the source,
but only a pass can hide, and the account may have been cut over. Tests: `test_hidden_mail_exits`.
