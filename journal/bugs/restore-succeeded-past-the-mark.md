# `restore --at` succeeded without seconds of confirmed mail

**Found by** the tester of the known bugs.

**What broke.** The archive was away for 5 s, and then the cluster was lost. A restore to the end of those seconds exited with 0 without their mail.

**Cause.** Any time within 10 s of the last mark passed as the usual lag. Likewise, the time at which 509fc70's uploader first saw a change passed for the time of that change.

**Fix.** A time more than 0.3 s past the mark is refused, and so is any time just before a change that has no time of its own. A restore waits up to 20 s for a running cluster's marks.

**Cost.** Those times need `--accept-data-loss`, which gives what they gave before. In an archive of 509fc70 that is nearly every `--at`.

**Test.** `test_a_time_just_after_the_last_upload_needs_consent`, `no_time_before_an_earlier_releases_undated_change_is_taken_for_quiet`.
