# An added node got a used number

**What broke.** Node 4 was added while node 3 was down. Nodes 1 and 2 went down, etcd was restored, and node 3 gave the number 4 out again. **Found** by the check of the promises.

**Cause.** The next number was the highest that etcd and the asked node knew, plus one.

**Fix** (`node/src/admin/members.rs`). The fleet's orders note the coordinator's generation with each number. If that has changed, or some database has not been
online since etcd was made, and any node is silent, the number skips ahead by a random 1,000 to 10 million.

**Rejected.** Refusing until every node answers. A dead node of three is replaced by adding one first, so that could never end.

**Cost.** Long numbers from then on. A new field in the orders.

**Left.** No skip is made after a restore that nobody notices, or after a wipe once every database is online again. A number is then reused only if no running node knows it.

**Test.** `test_members`: `test_an_added_node_gets_no_used_number`.
