# An active resigned when a restore was noticed

**Found by** a search for chance failures. A node returned and noticed an earlier restore of etcd. In 10 of 14 runs the working active then gave up, and the database waited for all its copies.

**Cause.** The node's return made the active change its record. The answer showed that very record, but doubted. The active took it for another's, with a higher version than its own.

**Fix.** Such an answer counts as the swap's success, followed by a read of the doubted record. The active then puts its record back as after any restore, once an acker has confirmed it. A claim or a step of a move still costs the epoch.

**Cost.** None.

**Tests.** `an_active_stays_if_a_restore_is_noticed_between_its_swap_and_the_answer`, in the simulator.
