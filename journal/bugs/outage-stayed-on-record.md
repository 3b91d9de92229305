# An outage of the archive stayed on record

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** After an outage longer than the ring, `archive flush` failed with the old error if the page set took over 5 s, and
the alert stayed on until new mail came. `test_an_archive_that_is_down_delays_no_mail_and_catches_up` failed that way on a busy machine.

**Cause.** Only the upload of a segment cleared the log's problem, and after the skip there was no log left to upload.

**Fix.** The skip clears it. The page set that follows reports its own problems.

**Test.** `an_outage_that_a_page_set_has_made_up_for_is_no_problem_any_more`.

**Cost.** None.
