# No log was kept for a copy that had already joined

**Found by** the simulator: `moving`, seed 52001401 at that time, "precaution given up". No mail was lost.

**Cause.** The swap that finished a move took effect, but its answer came 1.5 s late, and the new copy was cut off meanwhile.
The active went on counting the old three as sound, and let a ring of log go that one of the real three had never had.
Two caches that lost those pages later could have left them without a source (I9).

**Fix.** While a move is closing, all four copies must be sound before a precaution ends.

**Test.** `moves::log_is_kept_for_a_new_copy_that_falls_behind_while_its_move_is_closing`.

**Cost.** Segments are written for a new copy that falls behind in that moment. It is given up after 5 s.
