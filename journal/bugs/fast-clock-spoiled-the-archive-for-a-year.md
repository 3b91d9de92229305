# One fast clock stopped restores and pruning for as long as it was ahead

**Found by** the tester of the archive.

**What broke.** One clock was a year ahead while another node was down for 20 s. Nine days later `user restore` still refused a time a minute ago, and nothing was pruned.

**Cause.** While no two clocks agree, a node names objects by its own. Every time before such a name was doubtful, and no page set after it could anchor pruning.

**Fix.** An object that is in the future, by two nodes' clocks and the archive's, is renamed to the present (`upload::future_times`). Only the times up to then stay doubtful.

A mark in the names for "dated by one clock" was not chosen: earlier releases would ignore those objects, and it would not mend an archive that is already spoiled.

**Cost.** An hourly listing of the recent log, and a daily one of all log.

**Test.** `a_clock_that_was_a_year_ahead_stops_neither_later_restores_nor_pruning`.
