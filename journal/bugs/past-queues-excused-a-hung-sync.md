# Past queues excused a hung sync

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** For a minute after all three disks were saturated, a hung sync of any file but the log kept its active for four times the longest wait of those queues: 28 s after waits of 7.

**Cause.** That factor is for queues that may still be growing. It also held once every other request was quick again.

**Fix.** On such a disk a sync may take only 5 s more than that longest wait: 12 s after waits of 7. Waits of under 1.7 s earn what they did before, and a disk with any slow request in the last 3 s is judged as before,
so [saturated disks](equally-slow-disks-passed-databases-round.md) pass nothing round.

Even that excuse ends once writers must wait for the checkpoint. The sync then counts as hung at 2 s, as the log's does. Until then no mail waits for it.

**Cost.** A sync that is 5 s slower than anything in the last minute moves the active, though it might have ended. A shorter one cannot be told from the next long sync of a busy disk.

**Tests.** `long_queues_that_are_over_excuse_no_sync_that_holds_up_mail`, and `long_queues_that_are_over_excuse_no_sync_that_takes_twice_as_long`.
