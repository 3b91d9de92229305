# A removed node keeps the admin token

**Open.** Whoever has a removed node's config can use the admin port, until the operator changes `admin_token`. **Found by** review.
`test_a_removed_nodes_admin_token_opens_nothing` shows it, and is expected to fail.

**Cause.** A cluster has one token, which every node must take from the operator's scripts, and which is in each config.

**Why no node can fix it.** A request from the removed host has the same bytes as one from those scripts. To refuse the one is to refuse the other.

| option | why not |
|---|---|
| `node remove` changes the token | It locks out every script, unasked. Nodes do not write their configs, and one that is down would go on with the old token |
| Refuse the removed node's address | The file can be used from anywhere, and several nodes, or the operator, may share an address |
| A token for each node, or only a hash in the configs | It would help new clusters, but is a new scheme of credentials. The token of any existing cluster is on the removed disk already, with `peer_secret`, `storage_secret` and the key for etcd |

None of these was built. **What helps:** `node remove` says to wipe the config. Otherwise change the token in each config, and restart one node at a time. In a trial mail flowed after each restart, and the old token then got `401` everywhere.
