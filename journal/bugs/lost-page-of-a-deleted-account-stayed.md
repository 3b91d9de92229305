# A lost page of a deleted account stayed listed for good

**Found by** review. The copies stayed "repairing", and kept their old copies, for a page that nobody needed.

**Cause.** Freeing a tree reads its nodes, and waited for the lost one. A lost page under that node has no owner that can be found, so nothing freed it either.

**Fix** (`quarantine/write_offs.rs`). After five minutes the node is cut out of the tree, and the rest is freed. The same goes for a leaf of the ledger. A lost page that two walks
have not met is overwritten, but only if the second looked under every node of the database, and the page's version has not changed since it began.

**Tests.** `a_lost_page_of_a_deleted_accounts_tree_is_forgotten`, `a_lost_leaf_is_cut_out_of_a_deleted_account_and_a_lost_page_under_it_is_forgotten`.

**Cost.** The pages under the node stay allocated for good: for a root, the whole account. Up to three more walks of the database. A new active begins the five minutes again,
and none cuts [while a source is down](mail-was-given-up-though-a-source-was-only-down.md).
