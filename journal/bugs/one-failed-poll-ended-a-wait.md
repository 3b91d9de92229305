# One failed poll ended a wait

**Found by** the tester of disks.

**How it showed.** All nodes restarted during `disk retire --wait`. It ended with "no node answers" and exit code 1, while the work went on.

**Cause.** It passed on the first error of a poll. So did the other orders for disks, and `database move --wait`.

**Fix.** They share one loop with `node drain` and `rebalance`, which repeats a failed poll 30 times, a second apart. A move is not judged by a node that has yet to learn the database's record.

**Cost.** A wait for a cluster that stays down ends after at least 30 s.

**Test.** `test_waiting_commands`.
