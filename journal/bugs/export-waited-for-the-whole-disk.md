# An export waited for every other program's writes

**Found by** a run of the tests on a busy machine, in which an export of a few messages timed out.

**Cause.** It made its files durable with `syncfs`, which writes out the whole file system. Before Linux 5.8 that call does not even report a failed write.

**Fix.** It syncs its own files and folders, 64 at a time.

**Cost.** One sync for each message.

**Test.** `a_failure_at_any_file_or_folder_fails_the_whole`.
