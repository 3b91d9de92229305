# A late repair waited twice for its read-back

**Found by** the simulator. Seed 2027016336 of `moving`, on 0c477f6b, did not become quiet in time. A seeded copy stayed unsound for 23 s after its last repair.

**Cause.** Pages are read back in sets. The delay of 10 s began when the set before was due, and not when its own pages were repaired.

**Fix.** It counts from the last repair. With that switched on late in the run, so that the course stays the same, the seed passes.

**Cost.** None.

**Test.** `a_repair_just_after_another_is_read_back_as_soon_after_it_was_made`.
