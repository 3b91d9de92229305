# A dead node was removed before any page was read, and a drain ended too soon

**Found by** reading, then with real processes. A dead node was drained, and the three copies lost a page that nobody read. `node remove` succeeded, and shut out
the last source. For a live node, `drain --wait` ended and the fleet said "drained" while it still kept old copies, of which the status said nothing.

**Cause.** Only an old copy that runs asks the others to read their pages. For a silent node, "no page is known to be lost" was taken for "none is lost".
Drains and the status counted only the copies in the records.

**Fix** (`admin/old_copies.rs`). Removing a silent node verifies each database that it may have left, and needs two whole copies of each. So one more dead node holds
up nothing. The status and the fleet name old copies, and a live node's drain ends when they are gone. A dead node's ends at once, with a warning.

**Tests** (`test_moved_copies`). `test_no_dead_node_is_removed_before_the_pages_of_its_databases_have_been_read`, `test_a_drain_lasts_and_the_status_says_so_while_an_old_copy_is_needed`.

**Cost.** Those databases are read at full speed, even if the node had deleted its old copies before it died. No record says who has left, so every database that has had more
moves than it has new nodes counts too. The progress is only in the memory of the node that was asked. A drain lasts as long as a page of its databases is lost.
The API has a new field, `old_copies`.

**Not counted.** What a dead node has left of a move that was cancelled: it never was one of the three copies.
