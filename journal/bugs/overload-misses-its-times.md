# Overload misses its times (open)

**Found by** `candor-bench neighbours` and `overload`, and again by promise checks 1 and 2. A greedy account's neighbours waited over 100 ms at p99, not 25.
At five times capacity, accepted work took 1.3 and 3.5 s on separate machines, not 500 ms. No answer was wrong.

**Causes,** from the model of admission. Neither was confirmed on real nodes.
- A window for changes aims at 80 ms, and a greedy account may fill much of it. The model lacks the active's [shares](../fair-shares.md), which help in some runs.
- Each fall in the rate of answers is taken for a pause, and puts off the verdict of overload for 3 s. Disks that stall for a quarter of each second
  put it off for good, and the model's p99 is then 16 s.

**Not fixed.** Both trade refusals for speed, and this round does no speed work. A verdict that comes sooner would also refuse the crowd behind a real pause.

**Tests.** `a_greedy_account_keeps_its_neighbours_within_25_ms` and `those_let_in_past_capacity_are_quick_though_the_disks_work_in_fits` are expected to fail.
