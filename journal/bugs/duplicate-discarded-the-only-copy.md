# `duplicate` discarded the only copy of a message

**Found by** the tester of deliveries.

**How it showed.** A message for an account and its redirected alias got 552 or 451 for the first. Its retry got 250, and was discarded. Two users who redirected to each other lost all their mail.

**Cause.** An id was noted for the whole account once any recipient was done, even one for which no folder got the message.

**Fix.** Only a message that a folder got is noted for the account. Any other is noted for its recipient address alone, and that note does not count against a message whose `Delivered-To` shows that it has come back. Nothing is noted if another address of the account failed. To note nothing for redirects would be simpler, but an account that only forwards would then send every duplicate on.

**Cost.** One more read for each id that is new.

**Test.** `test_delivery_meetings`, the first two.
