# A long listing and short sessions could stop the archive's work

**Found by** the tester of backups, by reading.

**Cause.** All pages of a listing of the log shared one limit of 60 s, and a quiet database can have tens of thousands of segments in one folder.
And the hour before pruning began again with each session of the uploader.

**Fix.** Each page of that listing has its own limit. The hour runs on from one session to the next.

**Cost.** None. Nodes that all restart more than once an hour still do not prune.

**Tests.** `a_listing_of_the_log_may_take_minutes`, `pruning_comes_though_no_session_lasts_an_hour`.
