# Lost roots left no room in the ring

**What broke.** A copy's disk lost its roots, just when the log since the surviving one filled the ring. After a
restart the copy found all of that log, and took no further record. Nothing was lost, but it could neither lead nor
acknowledge until others had committed its tail, so a database that needed it would have waited.

**Found** by the store's simulation, at seed 364, after a change elsewhere had shifted that seed's timing.

**Cause.** A restarted copy writes no page until it knows the fate of its tail, so it made no checkpoint. The ring
has room for two more tails only if the checkpoint is as recent as it should be.

**Fix.** Such a copy saves a checkpoint that writes no pages and lists its whole backlog as pending
(`Store::make_room_in_ring`). A true one follows as soon as the tail is decided.

**The fix had a hole,** which a review found. If the copy stops again between the two checkpoints, the pages that
really were unwritten must be repaired. We had written here that the ring could supply them. It could not: the new
checkpoint was the only known record boundary, so `log_start` jumped to it, and rebuilds looked no further back. With no
peer those pages were lost, though their records were intact. Now a rebuild may use all that the ring can hold
(`Store::rebuild_start`), and the fetcher tries that older log once no peer is left to ask.

The ring keeps those records meanwhile. The root says that the pages are yet to be read back, so once its tail is
decided the copy takes no record until they have been. The few that it takes before then overwrite only the oldest of
the ring, whose pages were written before the roots were lost.

**Tests.** `a_copy_whose_lost_roots_leave_its_ring_full_still_takes_the_next_record` and
`pages_left_unwritten_to_make_room_are_rebuilt_before_the_ring_takes_their_records`.
