# A detail with a space bounced

Mail for `"ann+My Lists"@example.org` got `550`. **Found by** the tester of clients and connectors.

**Cause.** The whole address had to be fit for an account's name.

**Fix.** A detail may have spaces, and the signs for kelvin, angstrom and ohm. The trace fields quote a name with a space. `<`, `>` and line ends are refused as before.

**The fix caused a bug,** found by the tester who attacked it. Sieve did not know the quoted `Delivered-To` as the account's, so a loop of redirects went round 25 times. It now ignores the quotes.

**Test.** `a_detail_may_have_a_space_though_a_name_may_not`, `redirects_do_not_multiply`. **Cost.** None.
