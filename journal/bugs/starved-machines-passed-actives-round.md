# Starved machines passed their actives round

**Found by** [the runs on many machines](../many-machines.md): about 470 switchovers a minute among 150 servers, without a fault.

**Cause.** Each machine lost its processor to other tenants now and then. A judge takes only the last 30 s for what is usual, so each stall made a suspect, whose actives left and came back.

**Not chosen.** A longer wait before actives return. It would break the promise that they are back within two minutes, and no one node has to flap: a rare stall on each is enough.

**Fix.** Every node hears every vote, so it can count the nodes whose suspicion in the last 15 minutes was for a stall of under 2 s. Once those are a quarter of the fleet, and at least three,
a suspect keeps its actives until its symptom has lasted 2 s. It is still a suspect, so other work avoids it. Lost packets and storms of bad pages move actives as before.

**Cost.** In such a fleet a node that is really sick keeps its actives about 2 s longer. Three nodes are never affected.

**Test.** In `stalls_that_visit_every_node_soon_move_nothing_and_a_sickness_still_does`, 3 of 40 stalls cost a node its actives. All 40 make a suspect, which used to be enough.
The run on real machines was not repeated, so how many of their stalls are that short is not known.
