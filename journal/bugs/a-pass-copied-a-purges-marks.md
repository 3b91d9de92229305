# A pass copied a purge's `\Deleted`, and the user's app destroyed that mail

**Found by** the tester of upgrades and migrations.

**What broke.** An account went live without `--final`. The source's mail was marked for a purge, and one more pass copied the marks. The next CLOSE destroyed the only copy.

**Cause.** A pass hid what it took out of a folder, but a flag is not taken out. Without `--final`, nothing tells a purge's marks from the user's own.

**Fix.** The step that gives a message `\Deleted` also hides a copy of it, in the same transaction. A later pass adds a new message without that flag, and then sets it.
At first the database decided that by the folder's UIDNEXT. A tester found that this missed folders that had been empty or missing.
`candor user unhide` brings it back.

**Not chosen.** Leaving the flag out would undo the user's own deletions at every cut-over.

**Cost.** One small record for each such message. Its bytes are shared, and stay until `user hidden --destroy`. A message that is marked in one pass and expunged in the next is listed twice.

**Tests.** `test_mail_that_a_purge_has_marked_can_be_put_back_though_no_pass_was_final`, `a_message_that_is_marked_and_then_taken_out_at_once_is_hidden_once`.
