# A drained node was removed though its old copy alone had a page

**Found by** review, with real processes. A node was drained while it was down, and a page was lost on the three copies. `node remove` succeeded,
so the node that had the page could never get a link again.

**Cause.** The removal counted only the copies in the records. An old copy is in none, and stays a source until two others are whole.

**Fix** (`admin/members.rs`). A node that answers is removed only once its old copies are gone. One that is silent is not removed while any database lacks
pages. `--abandon-old-copies` is the operator's consent (`test_no_node_is_removed_while_its_old_copy_may_alone_have_a_page`).

**Cost.** The removal waits up to a minute, and with large databases must be repeated. The request takes an optional body. Nobody knows which old copies a silent
node has, so any lost page holds it up. Damage that nobody has met yet is [another bug](dead-node-was-removed-before-any-page-was-read.md).
