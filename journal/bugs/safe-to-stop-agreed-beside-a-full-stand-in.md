# `safe-to-stop` agreed beside a full stand-in

**Found by** the tester of the commit rule. Among four nodes, the one without a copy was full. The command agreed to stop a passive, and all new mail was then put off until that was back.

**Cause.** New mail now waits if no third disk has room, and the command looked only at the room of the other two copies.

**Fix.** It refuses if all nodes that could stand in for one of the node's databases are full.

**Cost.** It asks every node for its report.

**What is left.** It goes by the disks that take copies. So it misses a full `data_dir` on a node with several disks, for which the status has an alarm, and a disk that gives write errors.

**Test.** `test_it_is_not_safe_to_stop_a_copy_while_the_only_stand_in_is_full`.
