# An upload that the drafts had forgotten kept its mailbox read-only

**Found by** a random search of losses, deletions and orders to give up. The mailbox stayed read-only for good, with no message that could be given up.

**Cause.** Once the list of drafts is made anew, an abandoned upload looks finished. Only an open one was discarded for a lost page.

**Fix** (`uploads::discard_if_open`). So is one that no message has claimed.

**Test.** `a_lost_page_of_an_upload_that_the_drafts_have_forgotten_holds_no_mailbox`. **Cost.** None.
