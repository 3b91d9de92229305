# A repeated removal printed a token that opens nothing

**Found by** the tester of the fixes to lockouts and ids.

**What broke.** `node remove --accept-shared-secrets` failed while a node was down. Its repeat printed another token to keep, but only the first worked.

**Cause.** The token is shown before the request, since the answer may be lost. A repeat has no shared token left to replace.

**Fix.** The command tries the token, and says so if the cluster does not take it.

**Cost.** None.

**Tests.** `test_a_repeated_removal_says_that_its_own_token_opens_nothing`.
