# An upload went under the bare mount point

**Found by** the tester of recorded load.

**What broke.** The archive's folder was unmounted for a moment, between a node's look at the label and its write. The log went under the mount point, was read back from there, and counted as archived. The status was fine, and a restore failed. If the node's marks went there, it took the real archive for an older copy.

**Cause.** The label was checked only before a write.

**Fix.** After each write of a history's object to a folder, and before it is read back, the node opens the folder once, and looks in it for both the object and a label or description. If either is missing, the archive counts as unavailable, and the write is repeated later.

With that alone, hundreds of short unmounts still made a node write labels and a description under the mount point, since it took them for lost. It now calls those missing only between two sightings of a label. No test shows that race.

**Cost.** One more look at the folder for each write. Not timed. The stray object stays under the mount point. If a whole older copy of the archive lies there, a write in that moment is still not noticed.

**Tests.** `a_write_that_goes_under_the_bare_mount_point_fails`.
