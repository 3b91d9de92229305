# A vouched failover was forgotten

**Found by** the tester of the admitted limits. Two of five nodes failed over on an operator's word, took mail, and went down. etcd's files went back.
The other three confirmed the deposed active, which rebuilt a copy and served INBOX without that mail. The archive had it.

**Cause.** A majority that knew of no later claim confirmed an active. An operator's word lets a failover skip that majority.

**Fix.** That majority must include the active's own node. After each new connection to etcd, that node asks the archive for its last epoch before it votes for a lone active.

**Cost.** A lone active waits for three listings and a read of the archive, or 5 s if that does not answer.

**Left,** without an archive that answers and has the later epoch. The three nodes and etcd are then byte for byte as if the two passives had died and etcd had restarted.
A rebuild is promised in that run, so it happens in both. Only dropping that promise would help: [it was once so](lone-active-waited-after-a-restart-of-etcd.md).
The mirror case is not covered either: two old passives fail over, after an active has rebuilt on an operator's word and etcd has forgotten that.

**Test.** `test_forgotten_failovers.AmongFive`. The simulator's nodes do not ask the archive.
