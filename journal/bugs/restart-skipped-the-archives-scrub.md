# A restart skipped the archive's scrub

**Found by** a review of the design.

**What broke.** An uploader that restarted or changed while a scrub was due, or under way, left it out for up to 30 days.

**Cause.** A new uploader took the present turn for done.

**Fix.** The time of the last scrub is kept in the archive. Without one, the oldest page set's time counts.

**Cost.** One request an hour for each database. An archive of an earlier release may be scrubbed soon after the upgrade.

**Test.** `a_scrub_that_is_due_outlasts_a_restart_and_is_done_once`.
