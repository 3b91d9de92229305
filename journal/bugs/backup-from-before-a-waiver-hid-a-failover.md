# A backup from before a waiver hid a failover

**Found by** reading, in [votes-spoke-for-a-waived-failover.md](votes-spoke-for-a-waived-failover.md), and shown on real processes by the tester of the admitted limits.
Among five nodes, a restarted active went on with a new disk and without confirmed mail. A majority voted for it, and none of them had heard of its successor.

**Cause.** Two named folders were asked for only if the record had the waiver. The restored record was older than that.

**Fix.** Every activation needs two copies in named folders, or all three, or a watch that two such copies have shown to be current.

**Cost.** In a fleet too, a database now waits if one copy is down, one has a new disk, and the third has restarted. `candor coordinator vouch` ends that.

**Tests.** The model has five nodes now: `it_is_kept_among_five_nodes_whose_majority_missed_the_failover`. In the simulator, `nor_does_a_backup_from_before_the_waiver`. Both failed before.
