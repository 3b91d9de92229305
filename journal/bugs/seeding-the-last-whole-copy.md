# Seeding the last whole copy lost pages on all three

**What broke.** One disk lost log while a second copy was far behind and the third was paused. The
first two seeded each other, and so both lacked some pages. Then the third woke, was too far behind
for the active's log, and was seeded too. Six pages were left with no source, after one lying disk.

**Found** by the cluster simulation, on one seed in about 6,000, once it paused actives more often.

**Cause.** Two things, each enough. A copy that took a seed dropped its backlog, so committed changes
that only it still had never reached its page file. And a copy handed out only pages that were current
by its own map, so the one with the older image and the one with the log since never met.

**Fix.** A copy writes its backlog out before it takes a seed (`Store::adopt_seed`). And when every
source has failed a page that a seed left missing, a copy offers the whole but outdated image on its disk
(`Pager::keep_outdated`). The receiver checks it and rolls it forward, like a lagging peer's.

That left a copy that is seeded straight after a restart, whose last changes are only in its log, and
not known to be committed. The seed itself shows how much of that log was, so it is applied first,
once it is written: a later reading of the code found that records still in memory were skipped.

A copy that still lacks pages after a seed counts as harmed (`docs/reference/promises.md`). If another disk fails
then, and the log that bridges them is recycled, those mailboxes are quarantined.

**Tests.** The two `the_last_whole_copy_keeps_its_pages` scenarios.
