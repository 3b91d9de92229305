# Votes spoke for a failover that had needed none

**Fault.** Among five nodes, two are down, so the active waives their votes. It is cut off and replaced. Then etcd goes back unseen, one passive gets a new disk, the other goes down, and the two return.
The deposed active waits beside the new folder. But once it was stopped cleanly and started, the log forked: a majority voted for its claim, and none of them had heard of the failover.

**Cause.** [Only named folders are witnesses](../only-named-folders-are-witnesses.md) replaced three rules by one, and that one held only among three nodes. The check of folders after a clean stop had served larger clusters too.
Its model has three nodes, so it could not show that.

| Option | Verdict |
|---|---|
| Put that check back | It closes only the clean stop. A backup with the successor's claim forked the log too. Not built |
| Ask for two named folders in every cluster | Where a quorum has saved each claim, it only adds waits. Not built |
| **Ask for them whenever the record has the waiver** | Built. The watch then counts only if two named copies have shown it to be current, not a majority |

**Left.** By reading: a backup from before the waiver does not show it. If the emptied passive was then the only acker, and the deposed active has restarted, they go on.

**Tests.** `waivers.rs` in the simulator. Two of its scenarios forked the log before. The third shows that a failover still goes on under an unbroken watch. No model has both a waiver and a new folder.
