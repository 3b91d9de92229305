# A switchover was refused for a state that lasted a moment

**What broke.** `test_all_nodes_while_one_disk_ignores_syncs` failed once in CI, after 8 s. It had seen all copies healthy, and `candor switchover` then failed.
The command's message was cut from the log, and 72 runs on a loaded machine passed, so the cause is inferred.

**Cause.** Every wait in the command takes 10 s, and a disk needs 10 s to be named a liar. So the refusal came from its one look at the status: the copy lagged, or
the database was changing hands.

**Fix.** The command looks again for up to 5 s, while the database has no active or the copy is not healthy. Other refusals still come at once.

**Test.** `test_it_is_not_refused_for_a_copy_that_is_about_to_catch_up`. The test that failed is unchanged.
