# A switchover lost its preference

**Seen.** The active died while `candor switchover` was under way, and the chosen node took over by failover. The command reported success, but the old node stayed
preferred, and so would take the database back. A takeover from a suspect goes the same way.

**Cause.** Only the claim that the order itself prompts carries the preference.

**Fix.** The admin API records the preference once the node is active, however it got there (`test_switchover_races`).

**No bug.** If the other passive wins the race, the replica drops the order. The admin API repeats it every 2 s. The simulator's `switch_over` sends it only once.
