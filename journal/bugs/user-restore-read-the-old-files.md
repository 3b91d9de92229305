# `user restore` read the old files under the mount point

**Found by** the tester of the operator's tools. The archive had been moved, and the node that got the command lacked the mount. It put back mail that
was expunged long before, left out what was asked for, and succeeded.

**Cause.** Only uploads and repair asked whether the folder was the known one. Another node did the flush, so the old log looked complete.

**Fix.** A user's restore refuses a folder that [a copy has replaced](chown-hid-a-moved-archive.md), or that holds another archive.

**Test.** `no_user_is_restored_from_the_files_that_a_move_left`.

**What the fix missed.** Found by the tester who attacked it. A node that had a stale copy mounted took it for the later one. Now, unless the folder has changes beyond the time
that is asked for, it must reach as far as the flush did. Test: `an_archive_that_lacks_the_last_log_is_not_taken_to_reach_its_end`.

**And what that missed.** Found by the tester of the operator's tools. Only positions were compared, so a copy from before a forced activation passed if its undone log was the longer.
Now the folder's last timeline must also be that of the flush's epoch. Test: `the_longer_log_of_an_undone_timeline_is_not_taken_to_reach_the_end`.
That is judged by the gap between epochs, which a forcing leaves above every timeline that it knows of. It does not tell apart two forcings of which the later knew nothing of the first, not even from the archive.
