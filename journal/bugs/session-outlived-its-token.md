# A session outlived its OAuth token

**What broke.** Whoever had logged in with a token kept the account for as long as the connection lasted. **Found by** review.

**Cause.** A token was looked at only when logging in.

**Fix.** The login remembers when the token would be refused. From then on IMAP and ManageSieve begin no command, and a session that waits or idles gets `BYE`.

**Cost.** Mail apps log in again once for each token. A command that has begun is finished, so a slow FETCH can still outlast it.

**Test.** `test_a_session_ends_with_its_token`.
