# A map with an absurd position hung recovery

**What broke.** With a sealed map frame whose point lay at the end of all positions, recovery read
the log for ever.

**Found** by the `map` fuzzer, as a timeout.

**Cause.** Positions saturate, so the scan's cursor could not move on.

**Fix.** A map whose point lies beyond half the range is damage, from a file or from a peer.

**Test.** `a_map_at_the_very_end_of_all_positions_is_refused`.
