# Actives moved although all disks became equally slow

**Found by** the tester of failover. With 100 I/Os a second on every disk, one node's 16 actives moved in 3 of 7 runs.

**Likely cause.** That script slowed the disks one after another, from a process with 200 busy threads. Until the second order arrived, one disk really was far slower than the others.
Its gaps were not recorded. With the gap set on purpose, the runs in which actives moved were:

| | slowed together | the first 0.5 s earlier |
|---|--:|--:|
| 12 databases, 24 senders, on tmpfs | 0 of 5 | 5 of 5 |
| 48 databases, 200 senders, on a crowded disk | 0 of 4 | 0 of 4 |

In the run that was read, the takeovers began 0.4 s after the first disk was slowed, and 0.1 s before the others were. The tester's own script passed 4 of 4 on the crowded disk.

**Why it stays.** Up to that takeover, the run is the same as one in which only that disk is sick, where its actives are [meant to leave within 300 ms](../noticing-sooner.md).
Any detector has such a gap, as long as its own delay. No database was offline, and the actives return by themselves.

**Tests.** `nobody_is_suspected_when_all_are_sick` and `test_slow_machines` hold the promise for a trouble that comes to all at once.
