# A sabotage was hidden by a new twin

**Found by** CI.

**What broke.** `Sabotaged.test_ack_before_sync` found no lost mail in a build that acknowledges before it syncs.

**Cause.** On the tests' FUSE disk a new twin counts as outdated, and its first update ends with a sync, during which the log's writes wait. The test hangs all syncs just after the start, and the disks' ledgers show that it caught that one. So the message was never written or acknowledged.

**Fix.** The disks ignore the twin's syncs, and hang those of the database's other files. The twin then neither holds the message up nor saves it.

**Cost.** None: the product is unchanged.

**Tests.** The same test, with the same assertions, for both builds.
