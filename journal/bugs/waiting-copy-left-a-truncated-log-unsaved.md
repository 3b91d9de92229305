# A waiting copy left a truncated log unsaved

**What broke.** All nodes restarted while etcd was down, and `log` was truncated on each. A clean stop 12 s later lost all mail since the last checkpoint, though memory still had it.

**Found by** the tester of the core.

**Cause.** The look at an idle copy only asked for a checkpoint, and a copy that is still recovering can make none. Only a write to the log had anything written again,
and then not the records that the start had already applied.

**Fix.**
- The look tells the store itself, which acts as it does when a write meets the truncation. So an idle copy also writes again what it has not yet applied.
- A recovering copy keeps the records that it has applied, and writes the whole log since its checkpoint again. So does one that saves no root because it could not read a file.
- The look for a truncation comes every 0.25 s, not every 5.

**A miss,** found by the tester of this fix. A log that was written again and truncated again between two looks passed for the same truncation. Now each write that meets one is counted.

**Wrong guess.** That asking for a checkpoint more often would do. An idle log counts as truncated until its next write, so that would make four checkpoints a second.

**Cost.** Four `statx` calls a second for each copy. Until it can make checkpoints, a copy keeps the records that it has applied. No format changes.

**Left.** A crash before the look, or before the write has landed: [a-second-log-file.md](../a-second-log-file.md).

**Tests.** `test_a_copy_that_waits_after_a_restart_saves_their_mail_too`, `a_recovering_copy_writes_a_truncated_log_again`, `a_copy_that_may_save_no_root_writes_a_truncated_log_again` and `a_truncated_log_is_noticed_soon_and_once_each_time`.
