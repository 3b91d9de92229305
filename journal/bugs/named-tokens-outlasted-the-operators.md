# Named tokens outlasted a change of the operator's token

**Found by** the tester of the operator's tools.

**What broke.** The manual said that one new token in all configs ends all the old ones. But a named token that the old `admin.token` had made still set any password. A thief would leave just that behind.

**Cause.** Nothing tied a named token to the one that made it.

**Fix.** From level 5 on its hash is stored after a keyed digest of the operator's token. A node looks only under the digest of its own config's. No stored type changes.

**Cost.** Named tokens must be added anew after that change. They work again if the old token is put back, unless they were revoked.

**Left.** Tokens from below level 5 have no such digest, and stay until they are revoked. `token list` shows them.

**Tests.** `test_named_tokens_end_with_the_operators_token_that_made_them`.
