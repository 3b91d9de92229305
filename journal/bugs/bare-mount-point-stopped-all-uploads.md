# An archive in one node's bare mount point stopped the others' uploads (open)

**Found by** the tester of the operator's tools. One node lacked the share, and had begun an archive in its mount point. The nodes with the share refused to upload too, so nobody archived, and `archive flush` failed. The status shows it.

- If that node [began first](nodes-began-archives-in-the-same-millisecond.md), as in 15 of 58 starts. Mounting the share and restarting it did not end that in 2 of 3 tries.
- While [the third node was down](unseen-archive-was-used-in-an-outage.md), in 13 of 13 tries.
- `flush` also failed in 6 of 14 such starts with all three up, a few seconds after the start. That was not traced.

**Cause** of the first two. If any partner names an archive, a node uploads only if a partner names its own (`Archiver::sees`, `History::is_shared`). An empty share has none, and an earlier word of the node that is down does not count.

**Not fixed.** No fix was tried. The refusal is what keeps uploads out of a bare mount point, and mail is still saved on the copies. The error names [the cure](../../docs/operating/archive.md#beginning-anew), which was not tried in this case.

**Test,** expected to fail: `an_archive_in_a_partners_mount_point_stops_no_upload_to_the_share`. It shows the first two.
