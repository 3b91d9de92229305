# A cancelled move began again

**Found by** `test_fleet.Refusals`, which failed once in a run from a fresh clone: the moves of a cancelled drain did not end.

**Cause.** `Host::move_copy` repeats its order until it sees the move in the record. If the move was recorded and cancelled between
two of its looks, the record looked as if the order had been lost. The planner had a like window: it read the drains, surveyed the
nodes, and then began moves for a drain that had been cancelled meanwhile.

**Fix.** The record keeps the version that began the latest move (`move_begun_in`), and an order that finds a later one than it first saw
gives up (`host::moving::tests`). A cancel is tied to one move in the same way. The planner reads the drains again before it begins a move;
no test forces that window.

**Cost.** One more field in the record, which may be absent, and one more read in a round that begins moves.
