# A damaged placement file stranded a copy

**Found by** review, with real processes. A bad sector under `placements/db<N>` kept an intact copy closed for good. And after a lost write of
that file, a copy that had come by one move and left by another stayed on the disk, and nothing named it.

**Cause.** The file had no rule for a read error that lasts, and saving read it first. Files that were left counted only if the
placement or the layout vouched for them.

**Fix.** After 20 s of errors the file counts as garbled, and is written anew from the record (`host::placements::tests`). Any `db<N>` folder runs
as a copy without a voice, and goes by the usual rules (`test_moved_copies`, `..._though_its_placement_was_lost`).

**Cost.** None. As with a garbled file, that node no longer remembers the move for a restored coordinator until it has saved it again.
