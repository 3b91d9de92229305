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

**A second miss.** An active that is not published yet, or lacks pages, still sends the log from its start, and an empty candidate fetches it so. A copy that got only a part equalled an old disk.
So an empty copy now saves its leader's epoch in its root, before it takes an earlier epoch's records or a seed (`store::refilling`). Until its log has reached that epoch, it is treated like an empty one wherever a witness is needed.
That costs one checkpoint of an empty copy. Older builds pass over the mark, in the root and in a standing, so it needs no level.
`nor_is_one_whose_refilling_broke_off_during_an_activation` fails without it, and so does the model, which now feeds a log in part too.

**Left.** A copy that kept part of its log equals an old disk.

**Tests.** `test_forgotten_failovers.AmongThree`. The model's `it_is_kept_if_the_emptied_folder_keeps_its_id`. The simulator's `emptied_copies`, which forked the log before.
The simulator now always shows the watch among three nodes.
