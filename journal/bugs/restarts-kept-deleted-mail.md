# Frequent restarts kept deleted mail

**Found by** a review of erasing. Who saw it first was not recorded.

**How it showed.** Nodes that restarted more often than hourly never zeroed their old log, and never pruned the archive.

**Cause.** Both hours were counted from the process's start.

**Fix.** The root has the age of the log and how far it is zeroed, after the fields that earlier releases read. An idle copy saves that every 5 minutes until all is zeroed.
An uploader's first round of upkeep comes after 5 minutes.

**Cost.** Those checkpoints, and one pruning soon after each start. A run of under 5 minutes may count for nothing.

**Tests.** `test_so_it_does_if_the_nodes_restart_twice_an_hour` in `test_old_log`, and `an_uploader_that_runs_for_only_ten_minutes_prunes`.
