# A rebuild that could not advance was never given up

**Found by** review, with real processes. A spare node with a read-only disk, or without etcd, stayed the target for ever. And if the copy that stayed
was on a full disk, the move stayed "closing" while mail was refused.

**Cause.** The planner knew only targets that are down, draining or have a copy in trouble. `placements/db<N>` had no room kept for it.

**Fix.** A move whose target answers and does not follow the active for two minutes (15 s at least, with a short `rebuild_after`) is cancelled, and that node
gets no copy for five times as long (`node::fleet::stalls`). Each copy keeps a spare block, into which a placement is written if the disk is full
(`test_stuck_rebuilds`).

**Cost.** 4 KiB a copy, with more than three nodes. Only the planner that saw the stall remembers it.

**Rejected.** Finishing without the staying copy's word: a restored coordinator could then undo the move.
