# Deleted logs took the mail that was still in memory

**What broke.** A clean-up job deleted `log` under every running node. At the next checkpoint all three copies noticed, stopped, and
closed their descriptors. All mail since the checkpoint before was gone, though nothing had crashed.

**Found by** review, and shown with real processes.

**Cause.** A failed sync closed all of the copy's files, the deleted one too.

**Fix.** A deleted log, map or root stays open until its copy has stopped. It is then copied back to its name, before the copy is opened
again. If that fails, the copy goes on with the old descriptor and tries again at its next checkpoint.

**Wrong guess.** That finishing the checkpoint would do. It would lose the mail that was saved while the checkpoint ran.

**Cost.** One copy of the ring, then. For processes that end first, see [the sequel](deleted-logs-ended-with-the-process.md).

**Test.** `a_deleted_log_is_put_back_with_all_that_was_written_to_it`.
