# A removal missed set-aside mail of which etcd had no note

**Found by** the tester of the operator's tools, and by reading.

**How it showed.** `node remove` exited with 0, and said to wipe a node that alone had a confirmed message in `set-aside`.

**Cause.** It took "no note" for "no entry".

| the note is missing because | now |
|---|---|
| etcd was wiped or restored while the node was down | Refused for a silent node, if etcd has ever forgotten and any database has left its first timeline |
| One of a running node's disks went away first | Refused while that disk is away and not retired |
| The node died first, and is silent or runs on a bare mount point | Open |

The first fix failed in one of six runs, most likely since it took a record that etcd had yet to get back for one that was never forced. Such a record now refuses too.

**Cost.** In the first two cases a removal needs the node, its disk, or `--abandon-old-copies`, even if nothing was set aside. The first condition lasts for the cluster's life.

**Tried for the rest.** A build refused every silent node without that flag. The documented replacement of a dead server then failed
(`test_a_dead_server_is_replaced_under_load_and_a_wiped_coordinator_forgets_neither`), so operators would give the flag each time, and it also skips the check of the pages.
And the entry behind a bare mount point was still missed, since that node answers just like one with a new disk. So this was not kept.

**Later** the notes were deleted, and [the node searches its own disks](../removing-on-evidence.md).
