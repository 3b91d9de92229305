# A long change outlasted its client

**What broke.** Deleting a folder of 131,072 messages across a failover got "try again" after 10 seconds. It
usually takes 1.2 s. The change did happen, once.

**Found** by `test_folders`, while other tests kept the disk busy.

**Cause.** Each of some hundreds of steps waited for its own commit. At 1 ms a sync that is a fair way to give other
calls their turn. That run's syncs took about 30 ms, judged by its failovers, and hard disks are no faster.

**Fix.** Time spent waiting earns steps that share a commit, up to eight (`database/leeway.rs`). The first version
counted for each job, so that two jobs earned steps by waiting for each other. Now a database has one count.
A change that takes longer still is now waited for: [refused-changes-happened-anyway.md](refused-changes-happened-anyway.md).

**Test.** `a_long_change_on_slow_disks_ends_before_its_client_gives_up`.
