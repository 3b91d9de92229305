# A wrong clock was not outvoted, though two were right

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** After a power cut, a node whose clock was an hour behind came up first. Its first records had its own time, so a
restore refused the whole hour before. One round of slow answers did the same.

**Cause.** A node asked for the others' clocks quickly only in its own first 2 s. And each round replaced all readings, even by none.

**Fix.** While no two clocks agree, it asks as soon as a partner comes up. It keeps a reading for its 8 s.

**Test.** `host::archive::partners::tests`, for the readings. The power cut is a race, and was tried by hand.

**What remains.** With only two clocks that differ, nothing says which is right.

**Cost.** None.
