# A missing folder cost another address its filing

**Found by** the tester of mail apps. Two addresses of an account filed into Work, and the first also into a missing folder. Only INBOX got the message.

**Cause.** The first address makes the shared filings, and fell back to INBOX alone.

**Fix.** It first tries INBOX together with the shared filings.

**Cost.** One more call after a failed filing.

**Test.** `test_a_folder_that_one_address_lacks_costs_the_other_none`.
