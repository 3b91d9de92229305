# A node's third token did not open every node

**Found by** the tester of orders and outages of etcd.

**What broke.** After the second repeat of `node add`, nodes that were added in between refused the new token.

**Cause.** A new token was tied to the first only while that was valid. And a config that listed the second had no tie to the third.

**Fix.** Each new token is tied to the first, ended or not. A config that lists a later token accepts those of a higher serial.

**Cost.** One more pair of hashes for each repeat.

**Test.** `test_tokens.Added.test_it_does_so_too_once_the_token_that_such_a_node_lists_has_ended`.
