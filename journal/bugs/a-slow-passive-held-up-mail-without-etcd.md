# Without etcd, every change waited for a slow passive

**Found by** the tester of the core. Among three nodes with etcd down and one disk at 0.6 s a request, each delivery took 1.2 s. Large ones got `451`, and were stored all the same.

**Cause.** A reply was excused only as far as each passive that had synced anything in the last 2 s.

**Fix.** The same failures lead to two disks with and without etcd. A passive that has owed one position for 2 s is one, until it has caught up.

**Cost.** None beyond the rule's one wait.

**Tests.** `two_disks::without_the_coordinator_a_slow_passive_costs_one_wait_too`, `test_without_etcd_a_slow_passive_is_waited_for_only_until_it_counts_as_failed`.
