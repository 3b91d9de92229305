# A wrong clock was not outvoted, though two were right

**What broke.** After a power cut, a node whose clock was an hour behind came up first. Its first records had its own time, so a
restore refused the whole hour before. One round of slow answers did the same.

**Cause.** A node asked for the others' clocks quickly only in its own first 2 s. And each round replaced all readings, even by none.

**Fix.** While no two clocks agree, it asks as soon as a partner comes up. It keeps a reading for its 8 s.

**Test.** `host::archive::partners::tests`, for the readings. The power cut is a race, and was tried by hand.

**What remains.** With only two clocks that differ, nothing says which is right. And a change whose commit stalls counts from when
it was logged: `a_change_whose_commit_stalls_is_not_restored_too_early`, expected to fail. A record is sealed before its commit, and
when a passive hears of a commit says too little. The active would have to log the time of a late commit in a further record,
and if it dies first, nobody can know whether its client had been answered.

**Cost.** None.
