# A lost page of an abandoned upload kept its mailbox read-only

**What broke.** All copies lost a page of a message that was still arriving, and its sender hung up. No saved mail needed that page, yet the
mailbox took no mail again.

**Found by** review, and shown with real processes.

**Cause.** The page's owner was the mailbox. In quarantine that refuses the change which abandons an upload, and tidying passes it over.

**Fix.** When the search finds a lost page in an upload that no message has claimed, the upload is discarded, and the page counts as deleted mail.

**Cost.** That one sender is told to try again, even if the page would have come back.

**Test.** `a_lost_page_of_an_unfinished_upload_costs_only_that_upload`.
