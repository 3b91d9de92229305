# Copies on failed disks were never rebuilt

**Found by** the tester of storage.

**How it showed.** A copy stayed down for good if a second node had lost a disk too, if its new disk failed during the seeding, or if `data_dir` itself failed. Sync errors there also stopped the other disks' copies. And a dead disk's copies all went to a disk with room for one.

**Cause.** The planner trusted any node with a sound disk to help itself. The node wanted two whole copies elsewhere, took a closed copy for empty, and synced the folder above each mount point.

**Fix.** The planner rebuilds any copy that has been broken for `rebuild_after_seconds` and 15 s. The node moves each copy that has long been broken, even if its disk cannot be retired, and needs only an active for that. It takes sizes from the other copies, counts those that are on their way, and lets a copy return to the files that it left.

**What failed.** The planner first forgot a copy's trouble as soon as it had caught up. A node that could not save its manifest closed and opened the copy in each round, so that happened again and again. Now the node tries a save first, and the planner wants a quarter of its wait without trouble.

**Cost.** If the lone active is lost while it fills such a copy, the old disk's return no longer ends the wait. Its mail then comes back by a forcing and `put-back`.

**Test.** `test_disk_fault_grid`, `test_one_bad_disk.Dead` and `Rebuilt`.
