# Deleted logs ended with the process

**What broke.** A clean-up job deleted `log` on every node, and the nodes were restarted in good order before their next checkpoint, which can be
90 s away. The database then waited for good, and only forcing, without that mail, would have ended it. A log that was renamed, or replaced by an empty file, was not put back at all.

**Found by** review of [the first fix](deleted-logs-took-mail-from-memory.md), and shown with real processes.

**Cause.** Only a checkpoint looked for the log, and only a copy that opened again got it back.

**Fix.** `server::deleted_files` looks every 5 s, and puts such files back as the process ends. A file counts as missed if its name is free or empty
while the page file is still in place.

**Cost.** A few `stat` calls a copy every 5 s. A stop waits 1 s for a disk that hangs, and up to a minute for each copy that has a file to put back.

**Left.** A crash before the file is back: see [the sequel](harmed-logs-ended-with-a-crash.md).

**Tests.** `test_data_folders.RemovedFiles.test_logs_removed_...`, and `a_log_that_was_rotated_away_is_put_back`.
