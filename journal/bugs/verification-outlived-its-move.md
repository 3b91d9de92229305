# A verification outlived its move

**Found by** the simulation `moving`, seeds 7001898, 7002367 and 7002646: "unverified copy".

**Cause.** A joining copy forgot that it was verified only if a patrol saw a record in which it was not joining. A process that was
stopped between two moves to its node saw none, and offered its old result for the second.

**Fix.** The result names its move (`move_begun_in`), and the active takes it for no other
(`moves::a_verification_does_not_count_for_a_later_move`).

**Cost.** The acknowledgement's frame has changed.
