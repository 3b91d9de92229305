# Do the checks notice what they are for?

A check that was never seen to fail proves little. These were made to fail, on an overloaded machine.

## Racing sessions

A temporary build had a switch for each of four fixes, which put the old code back. The two races of `test_racing_sessions` ran three times with each switch alone.
The table has the violations that `harness/races.py` reported in each run. It reported no other kind.

| Fix taken out | Violation | Short keywords | Long keywords |
|---|---|---|---|
| [A silent STORE](bugs/silent-store-hid-its-own-change.md) | own change not shown | in 3 runs of 3 | in 3 of 3 |
| [A conditional STORE](bugs/modified-named-a-stored-message.md) | refused but stored | none | 6, 4, 2 |
| [A FETCH that sets `\Seen`](bugs/fetch-gave-one-modseq-two-states.md) | one MODSEQ for two states | none | 16, 16, 11 |
| [COPY by number](bugs/copy-by-number-took-a-part.md) | copied in part | in 3 of 3 | in 3 of 3 |

So each fault was caught in each run. Two need the long keywords, with which the news takes several calls.

## Deletions and redirects under faults

Here the harm was done from outside, by temporary variants of `test_mail_under_faults`. The product was unchanged.

| Harm | The test failed with |
|---|---|
| A neighbour's message is expunged unrecorded | lost or stale |
| The new owner of an address gets a message of the old one | never sent |
| The relay has a second copy without the mark | two unmarked copies |
| The relay forgets five redirects | those five, after a wait that was cut to 100 s |

## Others

- `test_all_nodes_while_one_disk_ignores_syncs` passed 60 runs of 60 under a load of over 100 on 32 cores. The cause of [its one failure](bugs/switchover-refused-on-a-passing-state.md) is still only inferred.
- The features now run on a lying disk too (`OnALyingDisk`). They still excuse every node during a fault.
- On 0.3.0 these fail as they should: `test_unfinished_messages_of_many_parts_are_held_to_their_accounts_share`, `test_a_node_that_can_ask_nobody_puts_orders_off_and_does_not_call_them_wrong` and `test_sort_and_thread_take_two_spellings_of_a_subject_for_one`.
