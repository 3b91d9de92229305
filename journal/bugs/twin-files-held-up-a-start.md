# The twins of two small files held up a start

**Found by** the test suite. A node with one hung disk did not start, nor one whose read of `members` hung.

**Cause.** The fix for unreadable small files made the claim of a data folder look into every disk for copies, and mend `members`.

**Fix.** It looks only into the folders of copies. `members` is mended by the task that reads it, for which no start waits.

**Cost.** None.

**Test.** `test_the_node_starts_and_serves_from_its_other_disks` and `test_it_gets_no_link_to_a_node_that_is_starting`, which both failed.
