# A stop of all nodes left no word

**Found by** the tester of the core. Signals reached the nodes a few milliseconds apart. Afterwards two copies did not start without the third.

**Cause.** The first node handed its database over. The successor's claim deposed it, and the successor's node then stopped without finishing. Only a published active leaves word.

**Fix.** A stopping node waits while one of its copies takes part in an activation, as its leader or as a passive. The new active then leaves word.

**Cost.** A stop takes up to 2 s longer beside an activation that cannot end.

**Tests.** `a_stop_of_all_nodes_leaves_word_whenever_it_meets_the_handover`, in the simulator.
