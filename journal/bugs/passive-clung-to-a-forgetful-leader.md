# A passive clung to a leader that had forgotten leading

**What broke.** A database waited for ever, with all three nodes up. No mail was lost.

**Found** by the cluster simulation, at seed 25,036,066.

**Cause.** The coordinator was restored, and the active came back with an empty disk, so it knew only an older
epoch. It said again and again that it had no leader. One copy was still its passive, and took each of those
messages for a straggler from before the epoch. After a restore, the other two must hear from all three.

**Fix.** Such a message is passed over only in a passive's first two seconds. Leaving a leader is always safe.

**Test.** `a_passive_leaves_a_leader_that_keeps_saying_that_it_never_led`.
