# A data folder that was mounted late was not taken up

**Found by** the tester of storage.

**How it showed.** Databases went on waiting after the mount. A node with several disks ignored them, and filled its system disk.

**Cause.** Only a checkpoint noticed another folder, and a waiting copy makes none. The list of disks was read once.

**Fix.** The node looks at the folder every 2 s, and opens its copies again if another one with an owner file is there. If that lists other disks, the process executes itself again.

**Cost.** That restart closes the node's connections.

**Test.** `test_one_bad_disk.MountedLate`.
