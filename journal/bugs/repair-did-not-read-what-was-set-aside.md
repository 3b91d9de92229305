# Repair did not read what was set aside

**Found by** the developer, by scripts for the gaps in [two](diverged-copy-was-a-last-source.md) [fixes](supplied-page-was-not-read-back.md). A diverged copy made way unread, or
both other disks lost their caches after it had supplied a page. That mail was then only in `set-aside/`.

**Cause.** Setting a copy aside ended its life as a source, and no moment for that is safe.

**Fix** (`store::set_aside`, `repair::fetcher::set_aside`). When peers and log have failed a page, a copy asks its node's `diverged` entries, before the archive. They give the page from
their page file or their log, or an older image to roll forward. The other copies then get it from this one. The entries are only read. While one gives read errors, no page is given up.

A fork can give one version other bytes. So an entry supplies only versions up to the end of the last epoch whose id both copies have. That epoch itself counts only
if the epochs show where the two logs part.

**A miss,** found by the tester of this fix. A copy looked for entries only as it opened, so salvage gave up mail of one that was put back later. Now it lists them at each try, every 6 s
(`test_an_entry_that_is_put_back_under_a_running_node_is_read_too`).

**Tests.** `a_diverged_copy_supplies_a_page_before_it_makes_way`, `a_supplied_page_outlasts_the_loss_of_two_disk_caches`, the store's `set_aside.rs`, and
`test_a_page_that_every_copy_has_lost_is_read_from_one_that_was_set_aside`.

**Cost.** While a page is lost, each entry's map and the end of its log are read once a minute.

**Limits.** An entry is read only while its node runs a copy of that database, and not if its root or map is beyond use, or it has no epoch ids. An active that is
reverted with its memory forks an epoch under one id, which only the last rule guards against.
Expected to fail: `a_set_aside_copy_that_has_lost_its_root_supplies_its_pages`, and, since a forcing passes that rule, `a_copy_supplies_no_page_of_an_active_that_went_back_with_its_memory`.

**The wrong page is new with this fix, which stays, since the old bug was worse.** That lost confirmed mail after a forcing and two lying disks. The new one needs the same, and also an active that went back with its memory,
and two histories that changed the same page at the same position of the log. Without the fix that page would be lost instead.

A later try looked for a proof that two copies share a history, by reading, and built none:

- Taking nothing from the epoch that a forcing cut off is safe, but most often that epoch has all the mail. It would bring the old bug back.
- The log's hash at the fork proves it, but the running copy has recycled that log. The id of its next epoch covers the hash, and also a random number that is gone.
- The map could keep that hash. That changes the format, and the entry can confirm it only while its own log has that position. So it must either refuse good pages, or still let some wrong ones through. It is the fix left to try.

**Both limits were lifted later,** by [a fingerprint beside each version](../page-fingerprints.md). Entries on nodes without a copy are read too.
