# Four ways in which the last source of a page was still given up

**What broke.** In each, saved mail ended in quarantine for good, though one copy had held what was needed.

**Found** by reading the code. Each has a scenario in `cluster_scenarios/last_sources.rs`.

| cause | fix |
|---|---|
| A seed discarded the ring without a read-back, unless the leader already knew that it lacked pages | Before any seed, the copy makes a checkpoint and puts every batch through the usual read-back and retention |
| A segment that a crash had cut short was trusted by its name, so the ring was not saved again before a seed | Only a segment that was written and read back since the start stands in for the ring |
| Holes in the ring were copied into segments, where no peer can fill them. Two copies with different holes could not rebuild an index page | Log that must be kept is walked and mended first. It costs one more read of that log, and is not waited for once the read-back is late |
| A copy that had lost its roots judged its saved images by an empty map. The blank page on its disk looked right, so it deleted them | A segment stays until the copy has applied the log up to its end |
