# An added node got a used number

**What broke.** Node 4 was added while node 3 was down. Nodes 1 and 2 went down, etcd was restored, and node 3 gave the number 4 out again. **Found** by the check of the promises.

**Cause.** The next number was the highest that etcd and the asked node knew, plus one.

**Fix** (`node/src/admin/members.rs`). The fleet's orders note the coordinator's generation with each number. If none was given in this one, and a node is silent,
the number skips ahead by a random 1,000 to 10 million. Only if etcd was never restored, and has admitted each silent node, does it not: those have put back what they knew.
Each node that answers is asked for its highest number, since it may not reach etcd.

**Wrong guess.** That a wipe shows in databases that have not been online since. It no longer did once they all were.

**Rejected.** Refusing until every node answers. A dead node of three is replaced by adding one first, so that could never end.

**Cost.** Long numbers from then on, also if one of the first nodes has never run. A new field in the orders.

**Second fix** (`host/src/node_numbers.rs`). No skip was made after a restore that nobody noticed. The generation and the admissions were guesses at whether etcd had gone back, and are gone.
It can go back only while it is stopped, which ends each connection. So after each new connection a node asks all the others for their highest number, and counts up by one only once all have answered.
A node that dies after that causes no skip. One that has been silent since the last connection does, also if etcd merely restarted: the two cannot be told apart.
Skipping whenever a node is silent would be simpler, but would give a long number to the replacement of every dead server.

**Test.** `test_members`: `test_an_added_node_gets_no_used_number`, `test_a_number_that_only_a_silent_node_knows_is_not_used_again`,
`test_a_node_without_etcd_is_asked_for_its_highest_number`, `test_no_node_number_is_used_again_after_an_unseen_restore`.
