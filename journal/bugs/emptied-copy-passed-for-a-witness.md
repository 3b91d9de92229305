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

**Cost.** One more round trip before an emptied copy is fed. With the third copy down, it is not fed while etcd is down either. If the remaining node has restarted too, the database waits for the third copy or for `coordinator vouch`.

**Left.** A copy that kept part of its log equals an old disk. So does one that was fed only a part, and then lost its active and restarted.

**Tests.** `test_forgotten_failovers.AmongThree`. The model's `it_is_kept_if_the_emptied_folder_keeps_its_id`. The simulator's `emptied_copies`, which forked the log before.
The simulator now always shows the watch among three nodes.
