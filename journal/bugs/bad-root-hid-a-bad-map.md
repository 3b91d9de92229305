# A bad root hid a bad map

**What broke.** A disk spoiled its root and its map. Both were mended, but only the root was reported. No mail was at risk.

**Found by** `test_scrubber_mends_map_and_root_so_that_all_nodes_can_restart`, which failed once on a busy machine.

**Cause.** The new read-back of map and root ended at a bad root, and had both written afresh before the scrubber came by.

**Fix.** After a bad root it reads the whole map too, and reports both. That costs one read of the map, then.

**Test.** `a_bad_root_does_not_hide_a_bad_map_from_the_read_back`, in the simulator.
