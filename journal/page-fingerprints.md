# A fingerprint beside each version

**The problem.** A page and its version name one content only within one history. An active that is reverted with its memory forks inside an epoch, so
both forks have that epoch's id, and they can change one page at one position. Repair then took the other fork's page from `set-aside/`, and served it.
The opposite fault had the same cause: only a set-aside copy's root and map told its history, so without them it gave nothing.
Both had tests that were expected to fail ([the bug](bugs/repair-did-not-read-what-was-set-aside.md)).

| option | verdict |
|---|---|
| Take nothing from the last shared epoch | Safe, but that epoch often has all the mail |
| Keep the log's hash at each epoch's end | 16 bytes an epoch. The other copy can confirm it only while its ring has that position, so good pages are refused. It does nothing for peers, moved copies or the archive. Not built |
| **Keep four bytes of each page's checksum in the flush map** | Chosen. Every log record already has that checksum, so the map stays a function of the log. The test is in `VerifiedPage::check`, so it covers every source, and the copy's own disk |

A fork's page with the same number and version passes with a chance of 2^-32. The checksum is seeded with a secret, so a sender cannot aim for it.

**Cost,** by arithmetic. The map takes 12 bytes a page instead of 8: 146 MB for a copy of 200 GB, and 7 GB for a server of 9.6 TB. Each delta and snapshot
grows by 4 bytes a page, which is 0.024% of the page. A start reads 49 MB more for such a copy. Nothing was timed. The benchmark `flush_map` has a target of 100 MB for that map, which is now missed.

**Old maps.** The fingerprints follow the last field of a frame. Earlier releases pass over them, and a frame without them reads as "unknown". The digest does
not cover them, since it is in every stored record. An unknown one is learnt when the page is next changed, or read right from the copy's own disk, which
the scrubber does. It is saved with the next snapshot. Until then a set-aside copy supplies that version only if both logs have an epoch id from after it. The upgrade's
restart opens such an epoch, so only a fork from before the upgrade goes without. A running copy needs the same proof (`store::ancestry`).

At first a running copy was refused only if its ids *differed*. A fork from before the upgrade has no id to differ, so its page was taken
(`a_running_fork_supplies_no_page_that_has_no_fingerprint`). The price of the proof: such a fork cannot supply the old pages that it shares either. They are never given up while it runs.

A seed [fetches the pages](bugs/a-seeded-fork-kept-its-pages.md) that neither a fingerprint nor an id proves.

**What went.** `Epochs::proven_end` guessed from the epochs' ends why two logs differ. Now it only finds the last shared id.

**Found on the way.** An older image of the wrong fork hid the right one: repair kept only the newest, and a rebuild stopped at the newest base. Now all are kept, and the
walk goes on until one fits. Images in a set-aside copy's segments, and the log of a `forced` entry, were never read. They are now.

**Checks.** `forked_pages` in the model, with each of three rules taken out, and in the simulator, with `Sabotage::NoFingerprintCheck`. The simulator cannot revert a
process, so it writes the page that such a fork leaves. The store's `set_aside` tests make real forks.
