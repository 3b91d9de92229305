# One wrong clock let expired tokens in

**Found by** the tester of connectors.

**What broke.** A node that was an hour behind took a token that had expired 30 minutes before. An hour ahead, it called a good token wrong. The same tester saw that `email_verified` of `0` or `"False"` counted as verified.

**Cause.** The library checked `exp` and `nbf` by the host's clock. Only two spellings of "false" were known.

**Fix.** The gate gives the check the time on which two nodes agree, and the session's end follows from it. Clocks that agree within 300 ms outvote one that agrees only within two minutes. `email_verified` must be true or absent.

**Cost.** Token logins get `UNAVAILABLE` while no two clocks agree.

**Tests.** `test_one_wrong_clock_neither_revives_a_token_nor_ends_one`, `test_two_clocks_that_agree_closely_outvote_one_that_is_a_little_ahead`, `every_claim_must_fit`.
