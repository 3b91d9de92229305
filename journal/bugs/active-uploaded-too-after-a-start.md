# The active uploaded too, for 2 s after a start

**What broke.** After 9 starts of 20, two or three copies were uploading. No mail was at risk.

**Found by** `test_an_archive_that_is_down_delays_no_mail_and_catches_up`, which failed once by finding the active as the uploader.

**Cause.** A partner that was asked while its copy was still opening counted as absent until the next question, 2 s later.

**Fix.** In the first 2 s after its partners change, a node asks every 100 ms while one is absent. Then it was 0 starts of 20.

**Test.** The one above, but only if it gets that far within those 2 s.

**Cost.** At most 20 more small questions to each partner, then.
