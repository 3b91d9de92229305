# Who may speak for a node

**Problem.** A removed node's config still opened two doors. Its `peer_secret` got a link under another node's id, where links have no TLS.
(With TLS the certificate already names the node.) And while it was a member, its token could add a node, and so fetch a token that outlasted it.

**Links.**

| option | why not, or why |
|---|---|
| Change `peer_secret` at each removal | Nodes do not write their configs, and one that is away would be locked out. |
| TLS for the handshake alone | Clusters without certificates would gain nothing. |
| A key derived from the node's admin token | Changing the tokens one node at a time would break links. |
| Keys signed by an authority | One more secret for the operator to keep, or a tie to `admin.token`, which can change. |
| **An Ed25519 key for each node; public keys in the configs, and for added nodes in the membership** | Chosen. Removal already bars the id, so it revokes the key with no further state. |

It costs one round trip and two signatures for each new connection. A node with no listed key is asked for none, so older configs work, and
keys can be brought in with two rolling restarts. `other_peer_secrets` does the same for the shared secret, in three.

**Tokens.** Only the operator's adds nodes. That replaced the guess at whether a repeated `node add` was honest. Making nodes' tokens read-only
was rejected: `candor user add --config node1.toml` is the documented way, and a node can change any account over its links anyway.
`node add --config` finds `admin.token` where `init` wrote it.

**etcd.** Whoever writes there can register a token or a key. So `init` asks for consent before it takes a remote `http://` URL.

**What remains.** Configs that all have one token share it with a removed node, until the operator changes it. A link without TLS can be
taken over by someone on its path.

Tests: `tests/test_link_keys.py`.
