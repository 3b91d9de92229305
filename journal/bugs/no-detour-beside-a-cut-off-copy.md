# No detour beside a cut-off copy

**Found by** the tester of failover, by reading. A node without a copy reached only one of a database's copies, and that one was cut off from the active. Its clients got "try again", though other nodes reached both it and the active.

**Cause.** Other nodes were asked to relay only if no copy at all was within reach.

**Fix.** While the active's link is down and no copy names a way, every fourth try goes through a node without a copy, each in turn.

**Cost.** Each such call first makes three vain tries, with 60 ms of pauses.

**Test.** `other_nodes_relay_too_if_the_copies_within_reach_know_of_no_active`.
