# A drain was forgotten with the coordinator's last write

**Cause.** Drains were the one lasting order that only the coordinator knew. If both files of the built-in one [lost a write](failover-waited-for-the-coordinators-file.md), nothing could tell.

| option | verdict |
|---|---|
| Read the files back before answering | Misses a write that is lost later, at a power cut |
| A copy of the file in each data folder | Three more syncs in each failover, on disks that may hang |
| The nodes save the count of writes | Tells of the loss, but the drain stays lost |
| **The nodes save the drains** | Chosen. It also holds when etcd is wiped or restored |

None of the first three was built.

**Fix.** `members` counts how often each node's drain has begun or ended. Counts merge by their maximum, so the nodes put them back as they do added and removed nodes,
and an old disk revives no cancelled drain.

That first fix left out rebalancing, and drains that 633bdd2 had ordered, which had no count. Rebalancing now has one too, and a node gives a count to any order that it finds without.
The asked node also saves an order before it confirms it.

**Test.** `test_lost_orders`. It replaces a test of the coordinator alone, which no design could pass: it gave old files to a new server and a new client.
