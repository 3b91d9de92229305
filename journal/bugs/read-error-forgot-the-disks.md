# A read error at a start made a node forget its disks, or a liar's name

**Found by** the tester of storage, and the review of the design.

**How it showed.** A retired disk was in use again, a bare mount point was filled, and a lying disk got actives back.

**Cause.** Any error in reading `disks-a`, `disks-b` or `disk-lies` was taken for a missing file.

**Fix.** They are read by `small_file::read`, which tries again and tells the two apart. The node does not start on an unread list of disks. It reads `disk-lies` until that succeeds. If the list is really lost, a bare folder beside a disk with copies counts as unmounted.

**Cost.** A node whose two lists both stay unreadable needs an operator.

**Test.** `test_one_bad_disk.UnreadAtStart`.
