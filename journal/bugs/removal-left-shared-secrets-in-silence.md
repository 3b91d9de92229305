# `node remove` succeeded although the node kept its access

**Found by** review.

**What broke.** Where all configs have one `admin_token`, or links have neither TLS nor keys, the removed host could still open the admin API or get a link. The command succeeded, and said that its token and keys opened nothing.

**Cause.** The removal never looked at which secrets are shared.

**Fix.** It is refused until each node has its own token and key. At first `--accept-shared-secrets` overrode that, and left the secrets valid.
Now the flag replaces the shared token. The command draws a new one, prints it, and sends only its hash, so a lost answer locks nobody out. Every node saves the
revocation before the command succeeds, and one with a shared token asks its peers for revocations after a start. Nothing overrides the lack of link keys.

**Cost.** On such clusters, scripts need the new token after a removal, and cleartext links need keys before one.

**Left.** Only the nodes that answer tell of their tokens. The command fails while one does not, and its repeat looks again.

**Tests.** `test_shared_secrets.SharedSecrets`.
