# A removed node kept the admin token

Whoever had a removed node's config could use the admin port, until the operator changed `admin_token`. **Found by** review.

**Cause.** A cluster had one token, which was in each config.

**Fix** (`config/tokens.rs`). `init`, `dev` and `node add` give each node a token of its own, and the hashes of the others. An added node's hash travels with the membership. A token is refused once its node is removed.
The operator's, in `admin.token` or `cluster.json`, is on no node. `node remove` names the secrets to change if the config cannot be wiped.

**Tests.** `test_a_removed_nodes_admin_token_opens_nothing`, `a_token_counts_until_its_node_is_removed_or_the_configs_own_is_changed`.

**Cost.** A new key in configs, which earlier releases refuse, and one in the membership. `--config` with a removed node's file gets `401`. A node that has not heard of an added one refuses its token.
One whose disk hangs at its start refuses other nodes' tokens, after 15 s.

**Wrong guesses.** That no fix was possible. And that configs could hold only a hash: `candor status --config node1.toml` would then not work on the hosts.

A token that all configs share is [replaced at the removal](removal-left-shared-secrets-in-silence.md).

## Three bugs of that fix

The tests are in `test_tokens.py`. Each failed before its fix.

| How it showed, and who found it | Cause | Fix, and test |
|---|---|---|
| After a repeated `node add`, a node that was added in between refused the new token for good. Found by the tester of clients | Its config listed the first hash, and a config overrules the membership, so that tokens can be changed by hand | The membership says which token a new one follows. It counts wherever that one is listed, and so ends with it. `test_the_token_of_a_repeated_add_opens_a_node_that_was_added_in_between` |
| A node's token could repeat the `node add` of another, unseen, and get a token that outlasted its own removal. Suspected by the same tester, reproduced by the developer | Any repeat gave a token | Once the node has run, only the operator's token may repeat it. `test_a_node_gets_no_token_of_another_that_has_run` |
| After a restart of `candor dev`, its nodes refused the token of a node on another machine. Suspected by the same tester. That node in turn refused those of the other added nodes: found by the developer, by reading | `dev` wrote new tokens for all added nodes, also one whose config it does not write | It keeps the tokens and hashes of the configs that it finds, unless the operator's token was changed. `test_dev_resumes_with_the_tokens_of_added_nodes_until_the_operators_is_changed` |

**Cost.** One more key in the membership, after a repeat. To write anew the config of a node that has run takes the operator's token; a node's gets `409`.

**Wrong guess.** That a change of the orders runs once. It runs again after the write, and then took the new token for the first.

**No bug.** A removed node's token stays refused after etcd is wiped, or restored from before the removal, since each data folder has the list
(`test_a_removed_nodes_token_stays_refused_after_etcd_is_restored_or_wiped`). A node that has lost its folder too is [one that missed the removal](removal-was-learnt-only-from-etcd.md).

**Still open.** A node's token can fetch one for an added node that has not run yet, or is silent and has not run since etcd was wiped or restored
(`test_a_token_that_a_removed_node_had_fetched_for_another_opens_nothing`). That request is the same as the repeat after a lost answer, and it could as well add a new node.
To end such tokens with the asker's would lock out every node that was added with `--config` of a node that is later removed. A token is a full admin's while it is valid, and a removal undoes nothing that it did.
