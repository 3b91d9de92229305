# A POP3 login read all keywords

**Found by** the tester of guards, as a lead. With 8,000 keywords on each of 1,024 messages, one login took 2 s, and nine at once took 13 s each.

**Cause.** The login listed whole rows, though it needs only each message's size, and whether it is seen or has any keyword. The account's share of time was charged for each keyword.

**Fix.** `Query::Sizes` counts the keywords without decoding or sending them. Ten logins to 256 such messages took 0.4 s of processor time, where they had taken 4.

**Cost.** One more kind of query. Until `upgrade finish`, a login lists whole rows as before.

**Test.** `test_a_pop3_login_does_not_pay_for_keywords`, which failed before.
