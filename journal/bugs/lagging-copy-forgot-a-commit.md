# A lagging copy forgot what it was told was committed

**Found by** review. With etcd down, two disks went back together. The third copy lagged, but had been told of the lost commits. The database came online without them.

**Cause.** `Store::commit` goes only as far as the copy's own log, and nothing else kept the position.

**Fix.** The replica keeps it, with its timeline, and a failover must reach it (`Standing::told_commit`). It stays in memory: in the root it would
have an honest disk blamed after a power cut. The test is `two_liars::a_lagging_copy_remembers_what_it_was_told_is_committed`.

**Cost.** One more field in the frames that carry a standing.
