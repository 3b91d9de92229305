# `put-back` stopped at a hole in the log, and exited with 0

**Found by** the tester of restores.

**What broke.** One block of a set-aside copy's log was lost. No later message came back, and nothing said so.

**Cause.** The end of the unbroken log passed for the end of the log.

**Fix.** Records beyond that end, or a lost record at the checkpoint, are a `PROBLEM`, and the exit code is 1. What precedes the hole is put back.

The later records are not used. Nothing tells which pages the lost ones changed, so a later tree could lead to a stale page, with another account's old mail in it.

**Cost.** A log that a power cut has torn is reported too.

**Test.** `test_a_hole_in_the_copys_log_is_a_problem`.
