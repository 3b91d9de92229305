# Clients of a node that could not reach a working active got no service

**What broke.** Cut the link between two nodes, and leave the rest. The active keeps its other
passive, so rightly nothing replaces it. Clients of the cut-off node got "try again" for those
databases, for as long as the cut lasted.

**Found** by listing the kinds of partition against the router's code, before their tests existed.

**Cause.** The router called only nodes that it had a link to.

**Fix.** A call goes through the copy that named the active, or through any node if no copy can be
reached (`host/src/way.rs`). It keeps its id, and the active still proves itself, so a relay can cost
only time. Failing over instead was rejected: two cuts can leave no place that all nodes reach, and
a flapping link would move actives to and fro.

**Tests.** `way::tests`, and the partial partitions in `tests/test_partitions.py`.
