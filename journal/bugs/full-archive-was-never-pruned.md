# A full archive was never pruned, and lost+found stopped a restore

**Found by** a review of 509fc70.

**What broke.** Once the ring had overtaken a full archive, `keep_days` freed nothing. And an archive at the top of a file system
could not be restored by an ordinary user.

**Cause.** The hourly round ended before pruning whenever the archive lacked something. The search for the newest timeline read
every folder.

**Fix.** Pruning comes first. Only folders that are named like a history are read.

**Tests.** `an_archive_that_lacks_something_is_pruned_all_the_same`, `a_folder_that_is_no_history_is_not_read`.

**Cost.** None.
