# A master's IDLE outlasted its password

**Found by** the tester of clients and connectors.

**How it showed.** The master got a new password, or was suspended. Its session in another's account stayed in IDLE until that account had news, though it showed none of it.

**Cause.** The session left an interest only in the account that it had opened.

**Fix.** Its check of the master leaves an interest too, and either hint wakes it.

**Cost.** A change to a master's own account makes each of its idling sessions read again.

**Test.** `test_a_masters_idle_ends_without_any_news_of_the_account`.
