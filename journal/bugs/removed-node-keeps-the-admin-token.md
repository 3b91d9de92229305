# A removed node kept the admin token

Whoever had a removed node's config could use the admin port, until the operator changed `admin_token`. **Found by** review.

**Cause.** A cluster had one token, which was in each config.

**Fix** (`config/tokens.rs`). `init`, `dev` and `node add` give each node a token of its own, and the hashes of the others. An added node's hash travels with the membership. A token is refused once its node is removed.
The operator's, in `admin.token` or `cluster.json`, is on no node. `node remove` names the secrets to change if the config cannot be wiped.

**Tests.** `test_a_removed_nodes_admin_token_opens_nothing`, `a_token_counts_until_its_node_is_removed_or_the_configs_own_is_changed`.

**Cost.** A new key in configs, which earlier releases refuse, and one in the membership. `--config` with a removed node's file gets `401`. A node that has not heard of an added one refuses its token.
One whose disk hangs at its start refuses other nodes' tokens, after 15 s.

**Wrong guesses.** That no fix was possible. And that configs could hold only a hash: `candor status --config node1.toml` would then not work on the hosts.

**Still open** where all configs have the same token (`test_a_token_that_a_removed_node_shared_opens_nothing`). A request from the removed host then has the same bytes as one from the operator's scripts,
and nodes do not write their configs. [The operator can change them](../../docs/tls.md#renewing). The removed disk also has `peer_secret`, `storage_secret` and the key for etcd.
