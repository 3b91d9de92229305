# A drained or returning node was no third disk

**Found by** the testers of the core and of the clients' record. Mail was confirmed on two disks beside a drained fourth node, or a third that had returned while etcd was down. Two disks forgot it, and in two of the cases nothing noticed.

**Cause.** Only nodes that the record named were asked. A drained one was never named, and did not count as a fourth node.

**Fix.** Any node in reach is asked once the named ones are overdue or out. A drained node is named if no other is left, and counts as a node. [The decision](../only-failures-lead-to-two-disks.md) has the options.

**Cost.** Among four nodes of which one is drained, changes need etcd from a passive's death until that node is named. The tester of the commit rule has shown that, and it is a known issue.
Keeping the node named would cure it, but a drain ends only once its node is no stand-in.

**Tests.** `two_disks::a_drained_node_stands_in_if_no_other_can`, `two_disks::a_third_node_that_returns_while_the_coordinator_is_down_saves_the_mail`, and the same in `test_two_disks.ThirdDisks`.
