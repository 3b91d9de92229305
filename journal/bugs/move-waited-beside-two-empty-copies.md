# A database waited beside two empty copies, though two were whole

**Open.** No mail is lost, and no answer is wrong.

**Found by** the simulator: `moving`, seed 29,001,801, "hang: not healthy under load". It fails before the fixes of that time too.

**Cause.** etcd was restored to a record of a move that was closing, so four copies answer. The joining copy and one acker are empty. After a restore, two empty copies
count as two disks that are not mounted (`failover::folders`), whatever the others hold. That was read from the last state. The faults before it were not traced.

**No fix was tried.** A restored record does not know which copies hold the newest mail, so it might lie under those two mount points.
Check the mounts, and if the disks really are empty, [force it](../../docs/operating/forced-activation.md).

**Test.** `two_whole_copies_go_on_beside_two_empty_ones_after_a_restore_in_a_move`, expected to fail.
