# A late swap left the copies waiting for one that had left

**Found by** the simulator: `moving` 2027035797, on 0f838550. While a move closed, its active was paused, and the leaving copy published a new epoch. etcd went back unseen, and the old active's
held swap then finished the move. All three copies waited for good for the node that had left, which was up but had no voice.

**Cause.** The nodes remembered the later epoch with the old copies. That epoch had only its opening record, so the best log passed it by, and the copies seemed to know nothing of it.

**Fix** (`vouch::rule::has_finished_move_beside`). They do know of it if their placement is the very next, one of them has opened that epoch, and two of its copies answer with their past.

**Cost.** None.

**Test.** `a_move_that_a_late_swap_finished_does_not_wait_for_the_copy_that_has_left`. The seed passes on 0f838550 with this fix.
