# A large expunge outgrows the page file's reserve

**Found by** repeating the new tests under load. On full disks, after every other message of 256,000 was flagged and expunged, one copy could not write its pages. That happened in 5 of 12 runs side by side, and in neither of two runs of the whole suite.

**Cause.** Not known. The reserve may not have been taken yet when the disk filled, or the deletion may need a little more than it.

**Fix.** None has been tried.

**Cost.** None.

**Test.** `test_a_scattered_move_that_cannot_fit_is_refused_whole`. Take the skip out of `assert_deleting_goes_on` with the fix.
