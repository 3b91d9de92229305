# Waits that must stay

These were listed as bugs. Each could be ended only by a guess, so they are now among the [fault model's waits](../docs/fault-model.md#what-makes-it-wait), and their tests demand the wait.
Each argument names two runs that look the same to those who wait. In one of them, going on loses mail.

## Half of the nodes, or a lone active, after a break

In run A, the other nodes go on under an unbroken watch, take mail and die, and etcd's files go back. In run B they just die, and etcd restarts. Those who are left are at most half, so none of them need have heard of A.
The model compares the two for four nodes, and finds them equal: `the_other_nodes_cannot_tell_a_forgotten_step_from_a_restart_of_the_coordinator`. Its mutation `HalfIsEnough` forks.

Of two halves, at most one may go on without having heard the other. So another tie-break only moves the wait:

| tie-break | who waits |
|---|---|
| **An unbroken watch** | Either half, but only if its connections to etcd broke too |
| A fixed node | The half without that node, even while etcd never stirs |
| A half may fail over, but never rebuild | Every lone active among four nodes |
| The half outside the largest rack | The same, if its spare shares its rack. But racks change node by node, so both halves could believe that they win |

Tests: `test_the_other_half_waits_and_says_why`, `test_it_rebuilds_a_copy_on_an_operators_word`.

## An interrupted forcing

The order could be saved with its claim, and finished after a restart. But the command has failed by then, and said so. In run A the operator still wants it. In run B the operator has since found the missing disk, and is bringing it back.
The nodes cannot tell which, and finishing gives up mail and every UIDVALIDITY. In [two of the three forms](bugs/interrupted-forcing-needed-a-second-order.md) the loss is not even the one that was shown:
a longer log has returned, or two disks may no longer be mounted.

Tests: `a_second_order_ends_the_wait_after_an_interrupted_forcing`, `a_second_order_ends_the_wait_beside_two_empty_copies`.

## Votes that cannot be saved

A vote from memory alone is forgotten at the next restart, and the node could then vote for the other side. Saved votes are overwritten in place, so a full disk stops only a node that has never had the files.
It could not have reserved them earlier, since the release before knew of none. Test: `test_nodes_that_have_never_saved_their_votes_wait_for_room`.

## A node that 633bdd2 stopped

That release leaves the same bytes after a clean stop as after a crash. After a crash, the last commit may be on the missing active and on one disk that has since forgotten it.
Test: `test_a_database_waits_for_the_copy_that_633bdd2_stopped_as_its_active`.

## A wrong record's placement

In run A, somebody writes a record that names three other nodes, and later puts the old one back. In run B, the copies really moved while these nodes were away, and then etcd went back and the new disks were not mounted.
Saving a placement only once its active is heard would end the wait in A, and serve old mail in B. The manual has [the cure](../docs/operating/fleet.md#limits), which only the operator can choose.
Test: `test_a_record_that_names_other_nodes_deletes_nothing`.
