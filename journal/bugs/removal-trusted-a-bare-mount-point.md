# A removal trusted a bare mount point

**Found by** the author of [the inventory](../one-inventory.md), by reading.

**How it showed.** A drained node ran without its disk, which had the last good image of a page. `node remove` succeeded, and said to wipe the node.

**Cause.** A node that reported no old copy was believed. But an unmounted data folder looks just like a new, empty disk.

**Fix.** The command asks for the same proof as for a silent node: two copies of each database that may have left it must read all their pages right.

**Cost.** Every removal of a node that had copies now reads those databases through, which takes hours for large ones.

**Left.** What an unmounted data folder has in `set-aside` is unknown, as it is for a node that is down.

**Test.** `test_unmounted_removal`.
