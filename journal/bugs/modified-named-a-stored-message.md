# MODIFIED named a message that had been stored

**Found by** the tester of the recorded load.

**How it showed.** A message was moved away while a large conditional STORE sent its responses. It had the new flags, and MODIFIED named it.

**Cause.** The session added every message that its view knew as gone. By then the view had read later news.

**Fix.** The active counts the named messages that are gone as conflicts, in the change's own transaction, so the receipt has them too. Below level 5 the active may be older, and the session also goes by the news that came with the answer.

**Cost.** None.

**Test.** `test_racing_sessions`, the rule "refused but stored".
