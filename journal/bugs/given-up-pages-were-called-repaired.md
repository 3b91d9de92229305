# Pages that were given up were called repaired

**What broke.** After `user salvage --accept-data-loss`, `candor status` said "all repaired", and `candor incidents` named this node as the source.
**Found by** the tester of the operator's tools.

**Cause.** A page that is given up is overwritten. That makes it sound, and closed its case like any repair.

**Fix** (`replica/repair/cases.rs`). A page that had no source, and becomes sound without one at a later version, is given up. Both commands say so.

**Test.** `test_a_lost_message_is_given_up_with_consent_and_the_archive_goes_on`.

**Cost.** A new count in a copy's status, `pages_given_up`, which links carry from version 12. In the API and the metrics `pages_repaired` includes it, so that it still reaches `pages_detected`.

**What the fix missed.** A copy that met bad pages while it reached no peer called them given up when the log later overwrote them, though nothing was lost.
Found by the tester of the latest fixes. Now every other copy must have failed the page too.
Test: `an_overwritten_page_was_given_up_only_if_every_peer_had_failed_it`.
A passive that had not yet asked each peer counts a page that is given up as repaired. The active that gives it up has asked them all.
