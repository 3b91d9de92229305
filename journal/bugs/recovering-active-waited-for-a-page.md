# A recovering active waited for a page that it could not take

**Found by** reading. The active started with a pending page and an undecided tail, and its only running peer had diverged. The database waited for the third node.

The tester of the core found a sibling: the second copy died between publishing and the first commit, and the active waited to read its pages.

**Cause.** The diverged copy was kept, to supply the page. But a recovering copy reads and takes no page, and recovers only by a commit, which needs that node.

**Fix** (`replica::active::diverged`). After a second the diverged copy makes way. The page then comes [from its files](repair-did-not-read-what-was-set-aside.md).

**Test.** `an_active_that_lacks_a_page_comes_online_with_the_node_of_a_diverged_copy`, `a_diverged_copy_makes_way_if_the_passive_dies_before_the_first_commit`.

**Cost.** None.

**Wrong guess.** The first test passed without the fix: its active knew its whole log to be committed.
