# A deleted log went unnoticed

**What broke.** If a running copy's log file alone was deleted or replaced, the copy went on acknowledging
writes to a file that no restart would find. That is one lying disk, so no mail was lost, but nobody was told.

**Found** by reading the code.

**Cause.** A sync checks that its file is still in place, except for the log, where commits would wait for
the check. The next checkpoint was meant to tell, but it looked only at its own files.

**Fix.** A sync of any other file of the copy looks for the log too.

**Test.** `a_log_that_was_deleted_alone_is_missed_at_the_next_checkpoint`.
