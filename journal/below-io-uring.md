# Lies and power loss below io_uring

**Problem.** With `RWF_DSYNC` taken out of the ring, no log write was synced, and every test passed. The fault injector
and the FUSE disk both keep a node off io_uring, which is the path that production takes.

**Options.** The device mapper's `flakey` and `log-writes`, NBD and ublk all need parts that a CI kernel may lack, as ours does. A loop
device needs only root, and passes each flush on as a sync of its image. So the image lies on the FUSE disk, which already had a
volatile cache and every lie. Tests tell it where the copies' files lie, by `FIEMAP`, so that lies spare the file system itself.

**Proof that the ring is used.** The ring's count of submissions includes those that it declined. So the tests take the bytes that
its thread sent to the device, from `/proc`. The sabotage `no-ring-sync` loses mail on both file systems.

**Found.** No lost mail. But the ring carries fewer writes than we thought. Under the tests' load, once the files grow ahead:

| file system | bytes written through the ring |
|---|---|
| ext4 | about 85% |
| XFS | 1 to 3%: it declines a write that must journal a time stamp |
| XFS with `lazytime` | about half in the log's first lap, and all of a few small commits after it |

So the README recommends `lazytime`, and the tests mount with it. Older kernels may decline those writes even then.

**Other missing syncs.** We also skipped the sync of the pages, the map, the root and the folders, one at a time. Twelve power cuts under load
showed none of them, since recovery and repair made up for it. `test_power.AtRest` asks the disks what they lost, and catches each.

**Cleaning up.** A test mounts in a namespace of its own, so its mounts and loop devices go even after `SIGKILL`. The FUSE
process stays outside it, and one idle process inside outlives the test. Otherwise the last to leave could wait for a disk that waits for it.

**Left out.** A loop device has no FUA, so every synced write flushes the whole cache. A write that was never synced can thus
be saved by another's flush. The FUSE disk, which syncs file by file and folder by folder, still covers that for the threads.
