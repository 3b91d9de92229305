# Rebalancing ended without the empty node

**Found by** the tester of the recorded load. The node was away for 2 s. `rebalance --wait` exited with 0, and the copies stayed at 4, 4, 4 and 0.

**Cause.** The planner waited only for absent nodes that had copies.

**Fix.** Rebalancing does not end while a node that is not draining has been unwell for less than `rebuild_after_seconds`. If it ends without an empty node that is down, `--wait` names that and exits with 1.

**Cost.** Beside a dead, empty node that nobody has drained, the order stands for that long.

**Test.** `test_whole_answers.Rebalancing`.
