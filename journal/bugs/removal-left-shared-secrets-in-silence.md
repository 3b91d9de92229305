# `node remove` succeeded although the node kept its access

**Found by** review.

**What broke.** Where all configs have one `admin_token`, or links have neither TLS nor keys, the removed host could still open the admin API or get a link. The command succeeded, and said that its token and keys opened nothing.

**Cause.** The removal never looked at which secrets are shared.

**Fix.** It is refused until each node has its own token and key. `--accept-shared-secrets` is for a host whose config has been wiped.

**Cost.** On such clusters, a script that removes nodes needs the flag.

**Left.** With the flag, [the shared secret still opens the cluster](removed-node-keeps-the-admin-token.md). The check reads only the config of the node that answers, so finish a change of tokens on all nodes first.

**Tests.** `test_shared_secrets.py`.
