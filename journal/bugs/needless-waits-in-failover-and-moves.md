# Needless waits in failover and moves

**Found by** the tester of replication. Each test failed before. The first three are scenarios of the simulator.

| Fault | Cause | Fix and cost | Test |
|---|---|---|---|
| After a clean stop of all nodes, two copies did not start without the third | Both had to have the last epoch, but the active had changed after the first node stopped | A copy of an earlier epoch is a second copy, if the record names its folder. No cost | `after_a_clean_stop_of_all_a_copy_that_missed_the_last_epoch_is_a_second_copy` |
| Stopping an active stopped its database, beside a dead node and one with a new disk | The active counted links, not votes, so it gave no waiver | A node that has owed a vote for 2 s does not count. A slow disk can so cause two more writes to etcd | `a_node_that_cannot_vote_does_not_keep_the_active_from_waiving` |
| A rebuild never ended while the staying passive was cut off from etcd | It could not save the placement, and only a copy that did not keep up was excused | After 5 s it is taken for absent, and a quorum saves the move instead. No cost | `a_dead_copy_is_rebuilt_though_the_staying_passive_is_cut_off_from_the_coordinator` |
| A rebuild never began while the planner had no link to the active | Only a node without a link to the planner took its lease | So does one that has reached more nodes for two rounds. No cost | `test_planner_links` |
