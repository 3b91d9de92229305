# `node add` gave out the number of a running node

**Found by** the tester of failovers. An added node had moved, and its old host was added again.

**Cause.** The request passed for a repeat, since the list of members keeps a node's first address.

**Fix.** It is no repeat if the node's own record says that it has moved elsewhere.

**Cost.** One read of the coordinator.

**Test.** `test_the_host_that_a_node_has_left_gets_a_new_number`.
