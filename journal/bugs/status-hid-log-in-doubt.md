# The status hid log that was in doubt

**Found by** the second tester of the operator's tools. The active died straight after a `250`, while etcd was down. 25 s later the status showed no lag
and no problem, and a restore lacked that message.

**Cause.** The uploader sends only what it has applied, and measured the lag against that. It had not heard of the last commit, and without etcd no failover told it.

**Fix.** Once it has held more log for 10 s and applied none, the status counts that as lag, and names the problem.

**Test.** `log_that_stays_in_doubt_shows_as_lag`.

**Cost.** The status also warns of log that was never confirmed, while a database waits.

**Left.** The message is still not archived until the database goes on. To the uploader it looks like one that a failover may drop, and the archive's log can never
be taken back. Having the passives prove a commit between them was not tried. `the_last_commit_of_a_dead_active_is_archived_without_a_failover` is expected to fail.
If only the other passive has the message, the uploader sees no lag.
