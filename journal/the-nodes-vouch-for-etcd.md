# The nodes vouch for etcd

**Problem.** Only etcd vouched for etcd. If its files went back unseen, two old copies failed over and served old mail
(`bugs/old-copies-fail-over-after-an-unseen-restore.md`), and so did three that a forcing had left out (`bugs/left-out-copies-went-on-after-a-restore.md`).
And since a restart looks like a restore, a lone active waited for an operator after each restart of etcd (`bugs/lone-active-waited-after-a-restart-of-etcd.md`).

**The rule** (`replica/src/vouch`). Each node keeps, for each database, the highest claimed epoch and the latest record's published epoch, placement number and copies.
A copy that leads or seeks to lead *polls* all nodes with its record. A node saves that, and then votes with all that it has.

1. An activation needs a quorum for its claim. If a vote shows a later record, it is judged as after a restore. If that names copies or a timeline which no answering copy knows, it waits.
2. A move that the active finishes alone needs a quorum for its closing record. A majority that has seen no later claim also confirms the active, as an unbroken watch did and does.
3. A quorum is a majority, or half under a watch that has not broken since a majority or an acker answered.
4. An active whose own death would leave no quorum writes `waives_votes`. It is then replaced without one, under an unbroken watch, and lets no majority confirm it.
5. A new disk votes after two rounds with a majority: it learns, and then it is enrolled. Added nodes count from their enrolment.
6. A forcing polls too, goes above every epoch that it hears of, and needs no quorum. So after a restore a moved database waits while two nodes are silent.

## Options

| option | outcome |
|---|---|
| One counter in etcd with a random id for each value, checked by each node after each break | Not built. It needs a second key in every swap, and to tie each request to one connection. It says that something went back, but not which copies are the right ones. The records' own epochs and placements already order the two steps that matter |
| Failovers never wait for votes, and a lone active trusts a majority | Forks: `FailoverNeedsNoQuorum` in the model. The passives and etcd are cut off together, fail over and die, and etcd goes back. The majority has seen just what it sees when two nodes die and etcd restarts, so "ask the absent copies where only they could know" cannot be decided |
| Every failover waits for a quorum | Safe, but `the_active_alone_replaces_both_passives_in_either_order` failed: two of five nodes die and are rebuilt, and then the active dies. Hence the waiver |
| Taking a refused connection as proof that the old active is dead | Not built: a firewall refuses too |
| Always a strict majority, and no watch | Not built: four nodes with two dead would rebuild nothing, nor would three take an empty disk unasked |
| Waiting also if a node remembers a later published epoch that all three copies lack | Built, and taken out. It catches three disks and etcd going back together, which is outside the fault model, and `test_a_moved_copy_with_mail_that_the_database_lacks_is_set_aside` makes its fork just so. It is one comparison in `judge_with_votes` |
| Recalling the placement from a vote | Not built: a node may have seen a step that a restore undid for good. Votes only ever make a copy wait |

**Wrong guesses.**
- That half of the nodes and a watch which has shown the closing record are enough. The model forked in 16 steps, with four nodes and two restores: the second vote came after the first restore.
  Now the watch must show a write that was made after the votes.
- That it is enough not to count a new folder until the active is confirmed. In the simulator the active dropped its other acker meanwhile, and claimed again with the new folder alone. Now it drops nobody then,
  and gives a copy that is up 2 s to answer its claim.
- That a failover, a cancel and a removal take longer than the 2 s for which a joining copy's echo holds. The simulator did all three in 1.5 s. That copy now keeps its files for those 2 s.

## Checks

The model (`checks/model/src/vouching.rs`) runs the product's `Seen`, `Tally`, `judge_with_votes` and `Enrolment`. It has no forcing and no change of members.

| nodes | restarts of etcd, to any earlier record | also | states | fork |
|--:|--:|---|--:|---|
| 4 | 2 | | 35,153 | none |
| 5 | 2 | | 196,092 | none |
| 5 | 2 | the waiver | 195,187 | none |
| 5 | 1 | a replaced disk | 635,096 | none |

Each of its seven mutations forks. The simulator's nodes run the same code (`cluster_scenarios/vouching.rs`), and `NoNodeVouches` takes it out. `tests/test_vouching.py` puts a real etcd's files back.

**Cost.** In a cluster of more than three, a failover waits for one synced write on half of the nodes, beside its fence. That was not timed. Each record of a leading copy costs a small message to each node and back.
A database whose active dies together with most of the fleet now waits. Three nodes send and save nothing.

**Left.** See "What the votes do not cover" in `docs/operating/fleet.md`. Also: a swap that finishes a move can still land in a restored etcd, if it was under way or the active's clock stood still.
Closing that needs each swap tied to one connection, and a second swap to fence one whose answer was lost. Drains and node numbers are not in the nodes' votes.
