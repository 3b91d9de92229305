# A copy that opened late had no watch

**Fault.** One of three nodes was lost, one had a new disk, and the third had restarted. The status asked for `candor coordinator vouch`. That answered "No copy that answers was waiting for this", and mail went on waiting.

**Cause.** An operator's word holds for one watch on etcd. A node's watch lists the records as the node starts, mostly before its copies have opened, and a closed copy dropped that.
The record of a waiting database never changes, so its copies never learnt of any watch.

**Fix.** The host keeps what the watch last showed, and hands it to each opening, as it does with the peers that are up. It may be stale, like any first record: a claim counts only once the watch has shown it.

**Test.** `test_it_goes_on_with_a_new_folder_on_an_operators_word`, on real nodes. It failed before.
