# One hung disk held up its whole node

**Found by** the tester of storage.

**How it showed.** The node did not start. The disk could not be replaced, every disk order waited, its retirement never ended, and a copy stayed closed after the hang was over.

**Cause.** The start, the orders and the loop that moves copies each touched the disk, some under a lock of the whole node. A replaced disk inherited the threads and locks of the hung one. A disk without copies was asked only for cached names.

**Fix.** One watcher for each disk does the touching, with a real read, and the rest go by what it saw. No lock that two disks share is held meanwhile. A replaced disk gets a new `Volume`, and the old one can open no more files. A copy with a hung request stays attached until it has left or the request has ended.

**Cost.** One read of 4 KiB a second from each of several disks. The threads of a replaced disk stay until the process ends.

**Test.** `test_one_bad_disk.Hung`, and `test_disk_fault_grid`.
