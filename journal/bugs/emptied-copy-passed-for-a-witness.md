# An emptied copy passed for a witness

**Found by** the tester of the admitted limits. Among three nodes, etcd forgot a failover, one passive was down, and the other lost its folder `db0`.
The deposed active fed that copy, counted it, and served INBOX without confirmed mail.

**Cause.** A copy spoke for the past if the record named its data folder. That id lies in `owner`, and outlasts the copy's files.

| Option | Verdict |
|---|---|
| An id for each copy's files | A new file, whose loss stops a whole copy from counting. Copies that were set aside would become new folders, and two of those wait for an operator. Not built |
| **Being empty is the mark** | Built. Nothing is stored or sent, so it holds at every level |

**Fix.** An empty copy is no witness in an activation, and its watch proves nothing. An active sends it no log until the active is confirmed, as for a new folder:
by an acker, by the third copy, by an unbroken watch or by a majority. So the mark outlasts restarts.

**A miss,** found by the tester of this fix. In a young database the copy was sent the log from its start. Killed part of the way, it was no longer empty, and lacked the later epoch.
The model feeds a log in one step, and so could not show that. An active that serves and lacks no page now seeds an emptied copy, which brings all epochs at once.

**Cost.** That seed, and one more round trip before it. With the third copy down, it is not fed while etcd is down either. If the remaining node has restarted too, the database waits for the third copy or for `coordinator vouch`.

**Left.** A copy that kept part of its log equals an old disk. So does one that got only a part, from an active that lacked pages or had yet to commit in its epoch.

**Tests.** `test_forgotten_failovers.AmongThree`. The model's `it_is_kept_if_the_emptied_folder_keeps_its_id`. The simulator's `emptied_copies`, which forked the log before.
The simulator now always shows the watch among three nodes.
