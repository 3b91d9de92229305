# A node without etcd put off the mail of added databases

**Found by** the tester who checked the clients' record against the promises.

**What broke.** One node was cut off from etcd while the cluster grew, or started on an empty disk without etcd in a cluster that had once grown.
Through it, 8 of 12 accounts got `451` for as long as that lasted, and it still passed `/readyz`.

**Cause.** A node learnt of added databases from etcd and its own folder. It asked its peers only when an operator asked it for the status.
The router drops a redirection to a database that it does not know.

**Fix.** While a node lacks etcd, it asks one peer every half second, in turn, how many databases there are, and fetches the list if that is longer than its own.

**Cost.** Two small questions a second from each node, while it lacks etcd. They need format level 4.

**Test.** `test_a_node_without_etcd_delivers_to_a_database_that_was_added_meanwhile`.
