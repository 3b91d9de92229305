# A deletion that was repeated as advised seemed to fail

**Found by** the tester of the fixes to lockouts.

**How it showed.** While etcd was away, `user delete` and `user app-password revoke` said to repeat them. The repeat exited with 1, since nothing was left to delete.

**Cause.** The repeat does make the order last, and its answer is true. But the advice did not say which answer to expect.

**Fix.** The advice says so. The exit code stays 1: with 0, a mistyped name would pass for a lockout, and scripts rely on a second deletion being refused.

**Cost.** None.

**Test.** `test_a_repeated_deletion_finds_nothing_left_only_once_it_outlasts_a_forcing`.
