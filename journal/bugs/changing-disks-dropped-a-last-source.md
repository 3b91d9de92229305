# Changing disks dropped the last source of a page

**Found by** the tester of storage.

**How it showed.** Two copies had lost the same cold page, and the third changed disks. The mailbox was quarantined for good, salvage gave the message up, and the node then deleted the files that had it.

**Cause.** A copy started empty on its new disk, and repair did not know of the files that it left.

**Fix.** A working copy takes its files along. Whatever a copy leaves behind is in the node's [inventory](../one-inventory.md), which repair searches. A disk that cannot be searched counts as a read error, so no page is given up.

**Cost.** After a dead disk was retired, salvage needs `candor disk forget` first.

**Test.** `test_changing_disks.OldFiles`, the two tests of salvage.
