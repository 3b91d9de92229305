# The doctor warned of removed nodes

**Found by** the tester of failover. After `candor node remove`, `candor doctor` warned for good that it could not reach that peer.

**Cause.** It tried every node of the config, and a removed node's entry stays there.

**Fix.** It leaves out the nodes that the coordinator lists as removed. That costs one read.

**Test.** `test_the_doctor_does_not_miss_a_removed_node`.
