# A removal trusted a bare mount point

**Found by** the author of [the inventory](../one-inventory.md), by reading.

**How it showed.** A drained node ran without its disk, which had the last good image of a page. `node remove` succeeded, and said to wipe the node.

**Cause.** A node that reported no old copy was believed. But an unmounted data folder looks just like a new, empty disk.

**Fix.** The command asks for the same proof as for a silent node: two copies of each database that may have left it must read all their pages right.

**Cost.** Every removal of a node that had copies now reads those databases through, which takes hours for large ones.

**What it had set aside** was still unknown, as it was for a node that is down. So a node now notes in the coordinator which of its data folders has such files, within 3 s.
Only a node that runs on that very folder takes the note back, and the removal is refused until then. That costs one read of etcd at each start, and one a minute while anything is set aside.
[Some entries have no note](removal-missed-entries-without-a-note.md).

**Test.** `test_unmounted_removal`.
