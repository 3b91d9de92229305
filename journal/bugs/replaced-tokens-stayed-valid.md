# Tokens and keys stayed valid after others had replaced them

**Found by** the review of weakened promises, and the tester of logins.

**How it showed.**

1. After a repeated `node add`, the token and link key of the lost config worked until the node was removed.
2. Named tokens from before `upgrade finish` outlasted a change of the operator's token.
3. `node remove` succeeded while some nodes, but not the one that answered, still took a shared token.

**Cause.** Nothing ordered the credentials of a node. Older tokens have no seal. The removal read one config.

**Fix.**

1. Each repeat numbers its credentials. Once a node is admitted with one number, all lower ones end. Ending them at the repeat would cut off a node that is running.
2. `upgrade finish` records the seal of the operator's token for all older ones.
3. It asks every node that is up.

**Cost.** A node cannot go back to its earlier config. Before `upgrade finish` neither record can be stored, since 0.3.0 would drop it. To end what was repeated before that, repeat once more.

**Tests.** `test_ended_credentials`.
