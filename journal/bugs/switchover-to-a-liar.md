# A switchover chose a lying disk, which handed the database straight back

**What broke.** One `candor switchover` caused ten failovers, and then reported failure. No answer
was wrong.

**Found** by the random mix (seeds 318 and 329).

**Cause.** The command looked only at a copy's state. A repaired copy is healthy, but its node still
sheds actives for as long as its disk is known to lie.

**Fix.** The default passes over such a copy, and `--to` is refused with the reason.

**Test.** `test_restarts.Switchover`.
