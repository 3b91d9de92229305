# After a growth, a repeated answer had a wrong UIDVALIDITY and no news

**Found by** the tester of the core.

**How it showed.** A client's network stalled amid a long MOVE, while its account moved and was purged. It got a COPYUID with another UIDVALIDITY, and no EXPUNGE before the OK.

**Cause.** The source repeats its receipt, but needs the account's listing to work out the value that clients see. And a session took a reply without news for one with no news.

**Fix.** Without the listing, a session is told that the change is in doubt. A session whose reply lacks news fetches it before its OK.

**Cost.** That client gets BYE, though its change was made.

**Test.** `a_database_that_no_longer_has_the_account_tells_its_sessions_no_uid_validity`, `a_change_that_is_answered_without_news_fetches_it_before_its_ok`.
