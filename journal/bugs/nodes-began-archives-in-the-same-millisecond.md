# Nodes that began their archives in the same millisecond took them for one

**Found by** the tester of the operator's tools. Three nodes on one machine started together, one without the share. In 10 of 58 starts that one uploaded to its
bare mount point, and `archive flush` succeeded. In 8 of those `candor restore` failed. [The last fix](unseen-archive-was-used-in-an-outage.md) had taken such a tie for a freak.

**Cause.** Only the time of their beginning tells two folders' archives apart, and the uploaders wake within milliseconds of each other.

**Fix** (`archive/src/beginning.rs`). Of n nodes, each has every n-th millisecond, by its rank in the config, and begins a folder's archive at the last of its own. On a share the first still sets the time for all.
So nodes whose configs list the same members cannot tie. A random offset would have to be far larger, and a restore compares that time with those of changes.

**Cost.** The stated beginning is up to n - 1 ms early. No format changes.

**Test.** `nodes_that_begin_in_the_same_millisecond_take_no_other_folder_for_their_own`. With the tester's script, nothing was uploaded to the mount point in 42 starts.

**What it leaves.** If the node without the share begins first, as in 15 of the tester's 58 starts, the others do not begin in their empty share, and [nobody archives](bare-mount-point-stopped-all-uploads.md). The status says so, and `flush` fails.
Mounting the share and restarting that node did not end it in 2 of 3 tries. The error names [the cure](../../docs/operating/archive.md#beginning-anew), deleting `known-archive`, which was not tried in this case.
