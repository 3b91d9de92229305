# Deleted or truncated logs ended with a crash

**What broke.** A clean-up job deleted or truncated `log` on every node. Mail was still confirmed, and after a crash all since the last checkpoint was gone: the database waited for good.
A deleted log was safe again after 5 s, and a truncated one only at its next checkpoint.

**Found by** reading [the last fix](deleted-logs-ended-with-the-process.md), and shown with real processes.

**Cause.** A commit never looked at its file, and a deleted log lived only in its descriptor.

**Fix.**
- The log has a second name, `ring`, a hard link. Deleting or rotating `log` takes nothing, and a start puts the name back.
- Each commit looks at its file. If that has no name left, the sync fails.
- If it has become shorter, the store confirms nothing more until a checkpoint has saved what is applied, and the rest is written again from memory.
  An idle copy looks every 5 s ([now every 0.25 s](waiting-copy-left-a-truncated-log-unsaved.md)), and at SIGTERM.

**Wrong guesses.** That the window after a deletion could only be narrowed. And that a truncation should fail the sync: the copy would then close, and drop the mail that memory alone has.

**Cost.** One or two `statx` calls a log write. A backup that does not keep hard links copies each ring twice, and a sum of file sizes counts it twice. No format changes.

**Left.** A truncation destroys the bytes, so if the nodes crash before they look, [only a second file could have kept them](../a-second-log-file.md). The same holds if both names are deleted, or the file system has no hard links.
A truncation is missed until the checkpoint if it falls between the look and a write that lengthens the file. A copy that is still recovering writes on before its checkpoint.

**Tests.** `test_data_folders.TruncatedLogs` and `..._outlast_a_crash`, `a_truncated_log_takes_no_record_until_a_restart_would_find_it`, and three of `candor-disk`.
