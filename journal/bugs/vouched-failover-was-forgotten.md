# A vouched failover was forgotten

**Found by** the tester of the admitted limits. Two of five nodes failed over on an operator's word, took mail, and went down. etcd's files went back.
The other three confirmed the deposed active, which rebuilt a copy and served INBOX without that mail. The archive had it.

**Cause.** A majority that knew of no later claim confirmed an active. An operator's word lets a failover skip that majority.

**Fix.** That majority must include the active's own node. After each new connection to etcd, that node asks the archive for its last epoch before it votes for a lone active.

**Cost.** A lone active waits for three listings and a read of the archive, or 5 s if that does not answer.

## The mirror case

An active rebuilt on an operator's word, etcd forgot that, and the two old passives failed over with a spare's vote. Such a rebuild may stay in its epoch, so the archive's last epoch shows nothing.

**Fix.** A candidate asks where the archived log ends, if a copy and one more node are silent, and its watch has broken (`Candidate::may_be_left_behind`). A shorter log then waits, as for any lost commit.

**Cost.** Such a failover waits for the archive too, for 5 s at most.

## Without an archive, no fix is possible

In run A, two of five nodes go on by an operator's word, take mail and die, and etcd's files go back. In run B, the same two die at once, and etcd restarts.
No message left the two in either run, and etcd has the same bytes. So the other three are in the same state, whatever the program is, and do the same.
In B they are a majority with all the mail and a sound etcd, and must go on: that is any loss of a rack that has a member of etcd. So they go on in A.

The only ways out are to drop `vouch`, so that two survivors never serve again, or to have every majority wait for an operator after a restart of etcd. That operator would then face the same two runs.
The same holds if the archive is down, or lacks the later mail. `candor coordinator restored` parts the runs, and the manual demands it.

**Tests.** `test_forgotten_failovers.AmongFive`, and `the_archive_keeps_old_copies_from_going_on_after_a_vouched_step_was_forgotten` in the simulator, beside two that are expected to fail without an archive.
In the model, `after_an_operators_word_only_the_archive_prevents_a_fork` searches both cases, and `the_other_nodes_cannot_tell_a_forgotten_step_from_a_restart_of_the_coordinator` compares the two runs.
