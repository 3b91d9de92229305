# The simulator misjudged four fresh seeds

**Found by** these fresh seeds, drawn from the clock, at commit c1b8ebd98. The aim was 20,000 of each search. A seed took about one second of a core, and the machine was busy.

| search | seeds | failed |
|---|--:|---|
| `cluster` | 2,250 | 1799599135850 |
| `forced` | 2,250 | 1799599136219, 1799599136222 |
| `moving` | 2,000 | 1799599137105 |

They ran in turns of 250, from 1799599132000 on. No history showed a loss or a wrong answer.

**Three never went quiet.** A clock had leapt, so a copy took its log for over an hour old, and [zeroed it](../zeroing-old-log.md), as it should. That takes 32 s for a ring of 32 MiB, or for its twin.
The wait for quiet allowed for zeroing only in runs whose log grows old in 3 s. It now allows for one ring's worth also if a clock has leapt and a copy has old log.

**One broke "root before log reuse".** A copy's map was damaged, so its start fell back on an earlier checkpoint, and found an unbroken log of 8,382,664 bytes in a ring of 8,388,608.
That log filled the ring's blocks exactly, and nothing was overwritten. The check demanded two spare blocks, which is the writer's margin. It now also accepts a log that ends where the start found it, and fits.
The writer keeps its margin, so it adds nothing until a checkpoint has made room.

With those two changes, all four seeds pass every check. The product is unchanged.

**Tests.** `so_it_does_once_the_log_is_zeroed_that_a_clock_has_made_old` and `a_start_may_find_a_whole_lap_of_log` run two of the seeds. Both failed before.
