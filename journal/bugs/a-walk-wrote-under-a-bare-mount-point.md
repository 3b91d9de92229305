# Cooling went on writing under a holder's bare mount point

**Found by** the tester of cold mail. After an unmount amid a walk, 58 of 60 objects went to the node's own disk, 40 of them after the status had noticed. No mail was lost.

**Cause.** A walk confirmed the holders once. Its writes used a client without the check that guards the archive's other writes.

**Fix.** Every write of cold mail opens the folder once, looks there for the store's mark or the archive's history, and writes through that descriptor. No object is written while a holder is known to fail.

**Cost.** One `stat` for each write to the store, and a small read for each to the archive.

**Test.** `test_a_walk_writes_nothing_under_the_mount_point_of_the_archive` and `..._of_the_cold_store`.
