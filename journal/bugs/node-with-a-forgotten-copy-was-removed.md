# A node with a database's only reachable copy was removed

**What broke.** After a wipe of etcd, `node remove` took out a node that had got a copy by a move. The database then waited for it for good.

**Found** by reading, and shown with real processes.

**Cause.** Copies were counted by the records, and a new record names the first three nodes.

**Fix** (`admin/members.rs`). No node is removed while any database's record has never been published, is doubted, or is from before a restore.

**Wrong guess.** Asking the node itself. It may be down, and a drained node has its old copies for a moment longer.

**Cost.** After a wipe or a restore, one waiting database holds up every removal.

**Test.** `test_moved_copies`: `test_no_node_is_removed_while_a_wiped_etcd_may_have_forgotten_its_copy`.
