# A redirect that failed at once left only a deleted copy

**Found by** the tester of mail apps.

**What broke.** A script redirected a message and kept it with `\Deleted`. The relay refused it, or it would have looped. The sender got `250`, and the next CLOSE destroyed the only copy. Mail that was kept for want of a redirect or folder also lacked the site's flags.

**Cause.** The script's own `keep` passed for the one that stands in for the redirect. An earlier fix covered only the outbox.

**Fix.** Such a copy loses `\Deleted`, and has the site's flags unless the script gave it others.

**Cost.** None.

**Tests.** `test_mail_that_is_kept_for_want_of_better_has_the_sites_flags_and_is_not_deleted`.
