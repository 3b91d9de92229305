# A seeded fork kept its own pages

**Found by** the second reader of the limits. We had listed it as impossible to fix. A fork from before 0.2.0 that wrote the same pages at the same positions has the same map as a copy that was merely away.
A seed left those pages in place, so the copy could later serve them, or pass them on.

**Cause.** A seed compared versions, and fingerprints where both maps had one. It took a missing fingerprint for agreement.

**Fix** (`Store::doubt_own_pages`). A page is kept only with proof: equal fingerprints, or an epoch id or the start of a timeline that both logs have after it, or the same end of the log.
If only the seed has the fingerprint, the page is read and compared before the copy is sound. If the seed has none, the map marks the page as *unproven*. The copy's own disk and log then fail every check of it,
also after a restart, until another copy or the archive has supplied it.

To set such a copy aside would have been simpler. But it would also hit an honest copy of 633bdd2, and stop a database that has only one other.

**Cost.** A copy that has been away since before 0.2.0 fetches the pages of its last epoch again. If no other source has one of them, that mailbox waits, though the copy's own page may be right. Its bytes stay on the disk.

**Test.** `a_fork_without_fingerprints_keeps_no_page_of_its_own_when_it_is_seeded`, which fails without the fix.
