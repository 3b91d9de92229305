# Sieve took a delimiter in an account's name for the start of a detail

**What broke.** With `delimiters = "+-"`, all mail for the account `ann-marie@` had the `:detail` "marie", and was filed by it. And a message that `ann-marie@` redirects to `ann@`
is in a loop for `ann@`'s own redirect. So is one from an account `ann+team@`. **Found by** the tester of clients and connectors, in session 4.

**Cause.** Sieve cut every address at its first delimiter, where LMTP takes the longest name that exists.

**Fix** (`sieve::message`). An address of the script's own account is cut where that name ends.

**Cost.** A script that relied on the wrong `:user` or `:detail` files differently.

**Left.** The loop. A script is not told which other names are accounts, and counting only the very same address [let redirects multiply](redirects-multiplied.md).
Looking up each `Delivered-To` was not tried. The message is kept in INBOX.

**Tests.** `a_delimiter_in_the_accounts_own_name_begins_no_detail`. `a_redirect_from_an_account_that_is_named_like_a_detail_is_no_loop` is expected to fail.
