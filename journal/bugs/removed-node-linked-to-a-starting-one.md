# A removed node could link to one that was starting

**What broke.** A node that had been removed, and had forgotten that, got a link to a node that had just started. **Found** by reading.

**Cause.** Links began before the node had read `members`, or the coordinator's list.

**Fix.** No link is agreed before `members` has been read. The check of the coordinator at the start, which has a second, reads its list too.

**Cost.** One more read of etcd at a start. A node whose read of `members` hangs makes no links.

**What stays.** A node that missed the removal, and cannot reach etcd, still links. That lasts until a peer tells it (`removal-was-learnt-only-from-etcd.md`). The removed node's
certificate needs no revoking, since it is good for one number only. Its config has the secrets that all nodes share. Only the operator can change
those, since the product does not write configs: [fleet.md](../../docs/operating/fleet.md).

**Test.** `test_it_gets_no_link_to_a_node_that_is_starting`.
