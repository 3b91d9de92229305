# One misread of the map was made permanent

**Found by** review. One read of the map gave a flipped bit at a start. The copy, the last with the newest mail, gave up its state for good.

**Cause.** Recovery read the map once, fell back to an older one whose log was gone, and at once saved that under a new root.

**Fix.** A map that fails its checks is read up to three times. If the copy still ends up before its root's checkpoint, it saves nothing until
its log moves on, so a later start can still read the right one. The tests are `a_misread_map_*` in the store's `bad_files`.

**Cost.** A start with a damaged map reads it three times.
