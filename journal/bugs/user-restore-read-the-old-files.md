# `user restore` read the old files under the mount point

**Found by** the tester of the operator's tools, in session 4. The archive had been moved, and the node that got the command lacked the mount. It put back mail that
was expunged long before, left out what was asked for, and succeeded.

**Cause.** Only uploads and repair asked whether the folder was the known one. Another node did the flush, so the old log looked complete.

**Fix.** A user's restore refuses a folder that [a copy has replaced](chown-hid-a-moved-archive.md), or that holds another archive.

**Test.** `no_user_is_restored_from_the_files_that_a_move_left`.

**What the fix missed.** Found by the tester who attacked it, in session 4. A node that had a stale copy mounted took it for the later one. Now, unless the folder has changes beyond the time
that is asked for, it must reach as far as the flush did. That holds for any stale folder. Test: `an_archive_that_lacks_the_last_log_is_not_taken_to_reach_its_end`.
