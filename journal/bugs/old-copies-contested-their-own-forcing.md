# Old copies contested their own forcing

**Fault.** A database was forced on once, and two of its copies were later rebuilt elsewhere. After a restore of etcd, the old copies took the forcing's raised
placement number for a second forcing's, and their nodes gave no votes. With all nodes up, the database waited for `coordinator vouch`.

**Fix.** A forcing makes the placement's number from its timeline. A copy contests no claim whose number comes from its own timeline.

**Test.** `old_copies_of_the_only_forcing_withhold_no_votes`, which failed before.

**Seen on the way.** After two forcings and an unseen restore, the side that reaches etcd first decides which wait it is. A further forcing then keeps the copies
that the record names, even with the lower timeline. The scenario now sets the order, expects one wait for each, and checks that the other side's copies are set aside.
