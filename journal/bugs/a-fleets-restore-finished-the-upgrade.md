# A fleet's restore finished the upgrade unasked

**Found by** the tester of the operator's tools.

**What broke.** `init --restore-from` started an older release's archive at the build's level, with no way back.

**Cause.** The plan had no level, so the cluster passed for a new one.

**Fix.** The plan has the archive's level, and each node's folder takes it at the start.

**Cost.** `init` reads each database's latest log, until it finds one at the build's level.

**Tests.** `test_a_fleet_that_restores_itself_does_not_finish_the_upgrade`.
