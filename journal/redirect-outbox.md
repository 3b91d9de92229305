# Redirects wait in an outbox

**Problem.** The mail server was the only queue. While the relay put a redirect off, the message got `451`, and so a `redirect :copy` held back the user's own copy too.
After 4 hours [the redirect was dropped](bugs/put-off-redirect-held-back-the-mail.md) and the message kept, and only the log said so.

| option | why not |
|---|---|
| `451` for 5 days | The user's own copy waits as long, and then the sender gets a bounce for mail that could have been saved |
| A queue on the node that took the message | It has one copy, and dies with the node |
| A folder that the user can see | Salvage and export would come free. But apps show it, the quota counts it, and tidying it up cancels a redirect |
| Commit every redirect, and then send it | A plain forward would write and free its body each time |
| **Try the relay, and commit what it did not take with the delivery** | Chosen |

None but the last was built.

**Choice.** A record in the account's tree names the redirect, and shares the message's bytes with any folder that has them. It is written by the delivery's own transaction.
The notes that mark repeats are unchanged: a later try is a sending like the first, so a mail server that brings the message again causes no second one.
Each try first moves the next one forward, so a node that dies in the middle leaves nothing to clean up.

**Finding them costs an idle database nothing.** A schedule lists redirects by time. The active's tidying, which runs after changes and at activation anyway, notes its first entry.
With none, the node's one task for this sleeps. There is no fifth fixed tree, so the schedule lies in the graveyard's, which tidying reads already.
That tree may lose a page and go on. The accounts are then looked through, 32 at a step, to make the schedule anew. A second copy among the receipts was the other idea:
it doubles each write, and restoring it has no bound.

**Time.** Notes and the outbox go by [a time that two nodes agree on](agreed-time.md). A redirect is given up only when a try fails after its 5 days, so a cluster that was off for a week still tries once.

**Nearly missed.** A lost page in a queued message quarantines its mailbox, and giving up named only messages in folders. That mailbox would have stayed read-only. `user salvage --accept-data-loss` now gives up such redirects too.

**Cost.** Each try is three small changes and a read of the message. Queueing reads the account's other records, 256 at most. Speed was not measured.

**Missed.** Exports and restores [left the outbox behind](bugs/exports-left-the-outbox-behind.md).

**Tests.** `test_outbox`, and `outbox` among `mail`'s tests and its quarantine's.

**Two later mends.**
- Rebuilding the schedule passed over a quarantined mailbox for good, so its redirects were never tried. Waiting for it would hold up all others, so its address is noted, and it is looked through once the quarantine ends.
- A try that was put off withdrew the note, though a second try had begun meanwhile. If the relay took that one without an answer, the third went unmarked. A note that was begun twice now stays in doubt.

**In quarantine.** A quarantined mailbox refused every change, so its queued redirects waited with it. Now the steps of sending one pass, since they touch no folder.
A step that meets the lost page fails, and is tried again. The notice of a redirect that is given up still waits, since it goes to INBOX.
