# A restore silently gave another time

**Found by** a review of 509fc70.

**What broke.** `restore --at` and `user restore` lacked seconds of mail after a plain restart, all the mail of an outage after a
restart in it, and any amount after a wrong clock. They exited with 0.

**Cause.** Times were marks in the uploader's memory, of when it saw the log, thinned out as they aged. Readers took every time in
a name for true.

**Fix.** The active ends each record with its time: one that two nodes' clocks agree on, plus 100 ms for the commit. The uploader
lowers a time that is ahead of such a clock, and ends a segment wherever times fall, so a listing shows it. A reader refuses a
time that such a fall makes doubtful, and passes over a page set that holds later changes. Pruning checks a set's time against the
log's. For commits that stall, see `restore-had-a-stalled-change-too-early.md`.

**Tests.** `crates/archive/src/tests/times.rs`.

**Cost.** With an archive, 8 bytes more in each record, which earlier programs pass over; older records are read by their marks. A
segment without changes has the time 0. Each node asks its partners every 2 s, in a new frame. `--at` lists the timeline's whole
log.

**Wrong guesses.** That the active's own clock would do. One moment in 1970 would then make every earlier time doubtful.
