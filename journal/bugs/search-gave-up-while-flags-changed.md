# SEARCH gave up while flags kept changing

**Found by** the test of racing sessions. SEARCH and UID FETCH got `NO [UNAVAILABLE]` while others stored long keywords.

**Cause.** They wanted a reply whose news was complete, and gave up after four tries.

**Fix.** The fourth reply is taken as it is. Arrivals and expunges are always complete in it, and the rest of the flags follow at the end of the command.

**Cost.** None.

**Test.** `test_a_search_is_answered_while_others_keep_changing_flags`. The racing sessions no longer repeat a search.
