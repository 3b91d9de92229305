# A note in the log's place cost its ring

**What broke.** Some rotations leave a line of text in the new `log`, and some clean-up jobs replace a file with its last lines. The next opening took that file for the log, and
deleted `ring`, which had the only copy of the newest mail. If that happened on all nodes, the database waited for good.

**Found by** reading [the last fix](harmed-logs-ended-with-a-crash.md), and shown with real processes.

**Cause.** The first name was put back only if `log` was absent or empty.

**Fix.** We write only whole blocks, so a `ring` of whole blocks also wins against a `log` that is not.

**Cost.** None.

**Left.** A file of whole blocks: see [the sequel](a-logs-last-bytes-cost-its-ring.md).

**Tests.** `test_logs_that_a_rotation_replaced_with_a_note_outlast_a_crash`, and `a_deleted_log_outlasts_a_crash`.
