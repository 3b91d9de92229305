# Lost roots left no room in the ring

**What broke.** A copy's disk lost its roots, just when the log since the surviving one filled the ring. After a
restart the copy found all of that log, and took no further record. Nothing was lost, but it could neither lead nor
acknowledge until others had committed its tail, so a database that needed it would have waited.

**Found** by the store's simulation, at seed 364, after a change elsewhere had shifted that seed's timing.

**Cause.** A restarted copy writes no page until it knows the fate of its tail, so it made no checkpoint. The ring
has room for two more tails only if the checkpoint is as recent as it should be.

**Fix.** Such a copy saves a checkpoint that writes no pages and lists its whole backlog as pending
(`Store::make_room_in_ring`). A true one follows as soon as the tail is decided.

**Left.** If the copy stops again between the two, the pages that really were unwritten must be repaired, from a peer
or from the log that the ring still holds.

**Test.** `a_copy_whose_lost_roots_leave_its_ring_full_still_takes_the_next_record`.
