# A hole in the log that nobody could fill hid the next one, which a peer could

**What broke.** A copy's log kept a hole through every scrub and verification, although both peers had
the records. No answer was wrong, but that log was a poorer source for repairs than it could have been.

**Found** by the cluster simulation (seed 23037690, "damage stays"). Both peers had been seeded, and the
active's disk then spoiled one record from before the seed and one from after it.

**Cause.** A damaged record does not say where the next one starts. When no peer could fill a hole, the
patrol went on at its own next checkpoint, and never saw what lay between. The full check also goes on
where an epoch starts, so it kept reporting a hole that the patrol kept stepping over.

**Fix.** The patrol goes on at the nearest record boundary that any copy knows: a checkpoint or the start
of an epoch, its own or a peer's. A peer names its next boundary with each answer, and for a peer whose
log starts after the hole, that is where it starts.

**Limit.** If all three copies have lost the same record, what follows it is still not walked until that
boundary.

**Test.** `patrols::a_hole_is_filled_behind_one_from_before_the_peers_were_seeded` and
`patrols::a_hole_is_filled_behind_one_that_every_copy_has_in_an_earlier_epoch`.
