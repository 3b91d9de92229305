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

**Still open.** A copy that is seeded straight after a restart cannot write first, if the end of its
log is not known to be committed. And the copy with the log may recycle it, or be seeded again.

**Test.** `the_last_whole_copy_keeps_its_pages_when_it_is_seeded_by_one_that_lacks_them`.
