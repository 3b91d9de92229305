# Repair overwrote newer pages with older ones

**What broke.** A disk lost its last checkpoint and log, but not its pages. While the database rightly waited, the scrubber
found those pages ahead of the log, and repair replaced them with a stale peer's. They were the last trace of saved mail, and
a forced activation came too late to keep them.

**Found by** review, and shown with real processes.

**Cause.** `Pager::examine` kept its own redo off such a page, but `Pager::patch` took any image that matched the map.

**Fix.** No patch, from a peer, the log or the archive, replaces an image that the log can still reach. Once the log has passed
that position, or entered a later epoch, repair goes on as before.

**Cost.** None seen. Such a page counts as pending for as long as its database waits.

**Test.** `no_patch_overwrites_a_page_from_beyond_the_log_until_the_log_has_gone_another_way`.
