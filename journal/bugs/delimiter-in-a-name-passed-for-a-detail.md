# Sieve took a delimiter in an account's name for the start of a detail

**What broke.** With `delimiters = "+-"`, all mail for the account `ann-marie@` had the `:detail` "marie", and was filed by it. And a message that `ann-marie@` redirects to `ann@`
is in a loop for `ann@`'s own redirect. So is one from an account `ann+team@`. **Found by** the tester of clients and connectors.

**Cause.** Sieve cut every address at its first delimiter, where LMTP takes the longest name that exists.

**Fix** (`sieve::message`). An address of the script's own account is cut where that name ends.

**Cost.** A script that relied on the wrong `:user` or `:detail` files differently.

**The loop** (`filter::namesakes`). Counting only the very same address [let redirects multiply](redirects-multiplied.md). So when a run ends in a loop, the longer names in `Delivered-To` are looked up,
and if one is an account's, the script runs once more without counting it. That costs up to 16 queries, and `451` while such a name's database is down. Beyond four such fields it is still a loop.

**Tests.** `a_delimiter_in_the_accounts_own_name_begins_no_detail`, `test_an_account_that_is_named_like_a_detail_makes_no_loop`.
