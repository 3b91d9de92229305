# A first node with a new disk did not learn that its copy had moved

**What broke.** Each of a database's first three nodes was drained and given a new disk, one at a time. After a wipe of the
coordinator they made a new, empty database, while the real one was down.

**Found** by reading. In 2 of 15 starts on a new disk, a node failed to save some of its placements.
`first_nodes_with_new_disks` holds the disk back, so that it happens each time.

**Cause.** Only a running copy saved placements. A node that heard the record before it had looked at its disk started none.

**Fix.** A first node without a placement file saves the record's, also when it has no copy to run.
