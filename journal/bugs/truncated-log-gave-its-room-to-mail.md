# A truncated log gave its room to mail

**What broke.** A truncation frees the ring's blocks, and its reserve. The gauge took those for spare room, so new mail could fill what the ring needed for its next lap, after which not even a deletion
could be logged. A nearly full disk is just where someone truncates a file named `log`.

**Found by** reading [the fix for small disks](small-disk-took-mail-and-then-none.md) beside [that for truncated logs](harmed-logs-ended-with-a-crash.md). The test shows the missing blocks, not the stop.

**Cause.** The gauge remembered what each file held until the copy was opened again.

**Fix.** It forgets that at a truncation too, and reserves the log's blocks anew.

**Cost.** None.

**Test.** `test_the_room_that_they_had_is_not_left_to_new_mail`.
