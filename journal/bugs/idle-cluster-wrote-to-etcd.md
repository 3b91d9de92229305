# An idle cluster wrote to etcd

**Found by** the test suite.

**What broke.** `test_an_idle_cluster_says_what_is_wrong_and_what_to_do` failed in a full run: etcd's revision rose while nothing happened.
Of 24 idle clusters, 7 wrote the `generation` key between their fifth and eighth second.

**Cause.** The new watch for [restores](../a-restored-coordinator.md) stores etcd's raft index whenever that has grown by an eighth. The trial
writes that find a full etcd store nothing, but lengthen the raft log.

**Fix.** The index is stored only while a young log is filled, or when the revision has changed since the last look.

**Cost.** After a long idle time the stored index is lower than it could be, until the next change. It is never below what the filling left.

**Test.** The one above, unchanged. Without the fix it fails only in some runs. `the_raft_index_is_stored_only_after_a_change` fails every time.
