# A node that kept crashing was never rebuilt

**What broke.** A node that crashed and returned again and again kept its copies, though they were seldom of use.

**Found by** reading, and shown with real processes.

**Cause.** Each return began the wait of `rebuild_after_seconds` anew.

**Fix.** `fleet::outages`. From the third outage in a row, with less than half of that wait between them, the wait counts from the first. As before, a rebuild begins only while the node is down and its
active does not hear it, so a planner whose own links come and go moves nothing. The node then gets no copy until it has stayed up for half the wait.

**Cost.** A node that is restarted thrice or more over 30 minutes, each time within 15 of the last, could be rebuilt needlessly: see [the sequel](restarts-passed-for-crashes.md).

**Tests.** `test_a_node_that_keeps_crashing_is_rebuilt`, and `outages::tests`.
