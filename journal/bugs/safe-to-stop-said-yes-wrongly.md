# `safe-to-stop` said yes, and stopping the node stopped mail

**Found by** a review: beside a full disk, a cut between the other two nodes, or with those two cut off from etcd. Once also beside a node that had just paused.

**Cause.** It asked only whether the present active found the other copies caught up, and whether the asked node reached etcd.
A node that did not answer passed on the word of an idle active.

**Fix.** Each node that would be left must answer, have room, get an echo from its partners, and read from the coordinator, all at the time of asking
(`test_cut_fleet.Stopping`).

**Cost.** Two new questions on the links. The answer can take 3 s longer, and is no if the asked node cannot reach one of the others.
