# A node that was cut off kept the planner's lease

**Found by** a review. One firewall rule let a node reach etcd but no peer. From then on nothing was rebuilt or drained.

**Cause.** To that node all others were down. So it was the lowest node that is up, saw work, and renewed the lease each round, though it could order nothing.

**Fix.** A node that reaches no other claims nothing. The lease also says how many nodes its holder reaches, and a candidate that has
no link to the holder and reaches more takes it at once (`test_cut_fleet.Planner`).

**Cost.** The lease has a new field, which an old record may lack. If a partition has two equal sides, only the holder's is planned for.

**Rejected.** Ignoring any holder that is out of reach: with one broken link, its two ends would each rebuild the other's copies.
