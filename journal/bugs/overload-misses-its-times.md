# Overload misses its times (open)

**Found by** `candor-bench neighbours` and `overload`, and again by promise checks 1 and 2. A greedy account's neighbours waited over 100 ms at p99, not 25.
At five times capacity, accepted work took 1.3 and 3.5 s on separate machines, not 500 ms. No answer was wrong.

**Causes,** from the model of admission. Neither was confirmed on real nodes.
- A window for changes aims at 80 ms, and a greedy account may fill much of it. The model lacks the active's [shares](../fair-shares.md), which help in some runs.
- Each fall in the rate of answers is taken for a pause, and puts off the verdict of overload for 3 s. Disks that stall for a quarter of each second
  put it off for good, and the model's p99 is then 16 s.

**Fix** (`router/admission/window.rs`). Each rule alone mends its test.
- On a crowded node a greedy account has 8 operations under way while modest ones use the same window, and more if the peer is slow. The model's neighbours then have a p99 of 23 ms, and the active stays busy.
- A pause lowers the rate of answers, but brings no more clients. So a slump excuses nothing while 1.5 times the best rate of answers arrives. The model's p99 is then 357 ms, at 99% of its capacity.

**On real nodes** neither shows a clear gain. These are single runs on a quiet machine, of `neighbours --seconds 8 --rate 300` and `overload --seconds 10`.

| | ec6ae22c | after |
|---|---|---|
| Neighbours' p99 to save, ms: nobody greedy | 14 | 14 |
| beside listing | 28 | 43 |
| beside 500 senders | 14 | 22 |
| beside keywords | 169 | 44 |
| At five times capacity: good answers, of the capacity | 157% | 162% |
| deliveries, of those in the closed loop | 89% | 84% |
| p99 of good answers, ms | 392 | 381 |

Three more runs gave 17, 14 and 17 ms beside listing, 341, 43 and 18 beside senders, and 180, 68 and 20 beside keywords. A debt of 4 ms instead of 16, with a deposit of 3 instead of 1,
gave 14 and 18, 511 and 202, and 19 and 22, though other commands once had 102 beside keywords. Its third run ended in an error whose text was not kept. That was not adopted.

**A third cause.** Beside senders only saving was slow. A flood gets 128 passes before its node is crowded, and the active then holds those back. They left their database no room
in the window. Now greedy operations take no room from modest ones (`a_flood_that_got_in_before_the_node_was_crowded_takes_no_room_from_its_neighbours`). That was not timed on a quiet machine.

**Cost.** More of a flood is told to try again: 204 of the senders' deliveries, against none.

**Left.** Keywords still add over 10 ms in most runs, and listing in one of four. They have too few sessions to crowd a node, so only the active's shares hold them. Below 1.5 times capacity, disks that work in fits still put the verdict off.
Sessions of the account that stores keywords were sometimes closed, for [two](looking-ahead-hung-a-node.md) [other](a-crowd-took-the-same-steps.md) reasons.
[Very slow disks](slow-disks-ended-sessions.md) were a fault of their own.

**Tests.** `a_greedy_account_keeps_its_neighbours_within_25_ms` and `those_let_in_past_capacity_are_quick_though_the_disks_work_in_fits`.
