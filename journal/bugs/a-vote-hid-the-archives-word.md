# A vote hid the archive's word

**Found** while the node's votes were moved under [the simulator](../splitting-the-host.md).

Two of five nodes fail over on an operator's word, take mail and die, and etcd's files go back. [Only the archive knows](vouched-failover-was-forgotten.md), so the deposed active's node asks it before it votes.
The answer went into the node's memory, but the vote was made from what its disk had. If that save hung, failed, or took longer than the 200 ms between polls, the vote knew of no later epoch.
A node that came back with an empty folder then became an acker, and the database went on without the later mail.

**Cause.** One value served two ends. What a vote promises must be on the disk. What it tells need not be. The simulator's saves took no time, so the two never differed there.

**Fix.** A vote still waits until the disk covers the poll, and then tells all that the node knows (`Voter::vote`). That also covers a forcing that a copy finds in its log as it opens.
A copy now counts as opening until it can be asked whether it contests a poll. There was a moment between the two.

**A wrong guess.** The first scenario had the deposed active rebuild a copy, and passed without the fix. A move needs a vote on a new placement, and so a save, which has the archive's word too.

**Test.** `the_archives_word_counts_though_the_node_cannot_save_it`. With the old rule it ends in a forked log. It was not tried on real nodes.
