# A master's login showed a UIDVALIDITY that had fallen

**Found by** the tester of clients and connectors.

**How it showed.** A restore undid a migration. Before `confirm-accounts`, the owner's login showed a raised value, but a master who came first saw the low one.

**Cause.** A login raised the values of the account that had proved itself, and not of the one that it opened.

**Fix.** `Gate::open` raises them, and is the only way from an account to a session.

**Cost.** While accounts are in doubt, a master's login makes one more call.

**Test.** `test_a_master_who_logs_in_before_the_owner_sees_the_raised_value`.
