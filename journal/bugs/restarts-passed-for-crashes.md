# Restarts passed for crashes

**What broke.** After four rolling restarts, ten minutes apart, each node counted as down for 30 minutes in the seconds of its restart, so its copies were rebuilt. Between restarts no node took copies.
And a planner whose own links came and went held all others for crashing, so a node that really died had nowhere to be rebuilt.

**Found by** attacking [the last fix](crashing-node-was-never-rebuilt.md), and shown in its unit tests.

**Cause.** Three outages were enough, however brief, and whoever was at fault.

**Fix.** A node that was up for two thirds of the time needs ten in a row. A node that reaches no other forgets the earlier outages of all.

**Cost.** A node that crashes seldom, and is back at once, is rebuilt later. Ten restarts in a row, each within 15 minutes of the last, still pass for crashes: a node does not tell its peers why it goes.

**Tests.** `a_few_rolling_restarts_are_no_crashes`, and `a_node_whose_own_links_come_and_go_shuns_no_other`.
