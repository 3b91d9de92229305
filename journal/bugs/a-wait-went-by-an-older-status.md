# A wait went by a status from before its order

**Found by** the tester of the operator's tools.

**How it showed.** Among 17 nodes, with a monitor that polled the status, `disk retire --wait` printed "in use, with 1 database" and exited with 0.

**Cause.** Above 16 nodes, callers share a status for 5 ms a node. The command took "in use" for done, whatever its order was.

**Fix.** The orders for disks, and `database move --wait`, first let that time pass. An order for a disk is done only in the state that it asks for, and fails if the disk heads the other way or is no longer listed.

**Cost.** One more poll, and 0.75 s among 150 nodes.

**Test.** `test_disk_retire_does_not_go_by_a_status_from_before_its_order`.
