# Another uploader took the end of a clone's log for a hole

**Found by** a run of the whole suite, in which `test_resume_finds_a_clones_log_after_the_ring_has_wrapped` failed.

**What broke.** A clone had written to the archive, and the cluster's ring had wrapped since. Only the uploader keeps log for the archive at first. When another copy took over the uploading, it went on after the clone's log. `archive flush` could then succeed, the kept log was let go, and times in between could not be restored.

**Cause.** A clone's end is recognised by walking the cluster's own log up to it. A copy began that walk only where its own log began, which was too late.

**Fix.** Such a copy begins at the archive's end as the cluster has recorded it, and borrows the log from the others.

**Cost.** One more read of that record, and of borrowed log, when a copy lacks the log at the archive's end.

**Tests.** `test_so_it_does_if_only_another_copy_than_the_uploader_has_kept_that_log`. The older test is unchanged.
