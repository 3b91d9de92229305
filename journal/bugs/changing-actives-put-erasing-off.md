# Changing actives put erasing off

**Found by** the review of the design, and of changed tests.

**How it showed.** If the active changed more often than every 15 minutes, expunged mail was never zeroed. One change put a deleted account's erasure off by 15 minutes,
so three tests had to keep the active from changing.

**Cause.** Each new active began with an empty eraser, and a new timer.

**Fix.** A copy keeps its timer and its place in a round through all its roles. The transaction that frees a deleted account's pages also stores a note, from level 5 on.
The note goes when those pages are blank, and an active that finds it begins a round at once.

**Cost.** A round may begin 10 s after a failover, and reads free pages at 4 MiB/s. A deletion takes one more small transaction.

**Tests.** `actives_that_keep_changing_blank_expunged_mail`, `the_next_active_goes_on_blanking_a_deleted_account_at_once`, and the three of returned space, which no longer hold the active.
