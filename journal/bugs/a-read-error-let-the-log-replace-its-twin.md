# A read error lets an overwritten log replace its twin

**Found by** the tester of disks.

**What broke.** `log` was overwritten in place on all three nodes, they crashed, and one read failed at each start. All twins had the mail before, and none afterwards, in 3 of 3 runs. The database then waits.

**Cause.** `prefer_longer_twin` takes a failed read for nothing to compare, and `Twin::update` then copies the log over the twin.

**Fix.** Open, with no attempt yet.

**Cost.** None.

**Tests.** None.
