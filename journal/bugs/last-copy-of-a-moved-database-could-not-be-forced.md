# The last copy of a moved database could not be forced with an empty etcd

**What broke.** Two copies had moved, and then lost their disks along with etcd. Their nodes started no copy, so forcing never had its second one.

**Found** by reading, and shown with real processes.

**Cause.** A node runs a copy if its own disk or the record says so. The survivor knew the placement, but recorded it only once it heard another copy.

**Fix** (`failover/canvass.rs`). A copy that hears no other records it too, once the coordinator has been behind for 10 s. A working active
would have put its own record back long before.

**Cost.** If the active cannot reach a restored etcd for those 10 s, and a passive reaches only etcd, that passive deposes it.

**Test.** `the_last_copy_records_the_moves_that_the_coordinator_forgot`.
