# A copy was deleted on the record's word alone

**What broke.** A node whose copy had been rebuilt elsewhere deleted it on returning, even with all three present copies dead.
An operator who booted it, or put old disks back, to save what was left destroyed the last mail. And a record that named other
nodes, such as a clone's, made all three nodes of a database delete it, though nobody had ordered a move.

**Found** by reading. `test_moved_copies` scripts both.

**Cause.** "Published" was taken to mean "served". A record stays published when no copy is left to claim an epoch.

**Fix.** The node also asks the record's active, which must serve in that epoch, have an acker, lack no page, and not be feeding
the asker. A record that has never moved a copy dismisses none of the layout's.

**Left.** The node still saves a wrong record's placement, and its database may then wait for nodes that never had it. [That wait must stay](../waits-that-must-stay.md).
