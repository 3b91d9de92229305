# A site that was gone kept the planner's lease

**Found by** the tester of the core. The link between two sites was cut, and both still reached etcd. After `site gone`, no lone copy got a second one for as long as the link was down.

**Cause.** A lease passes only to a node that reaches more nodes than its holder, and both halves reached three. The holder saw work for ever, renewed its lease, and could order no active.

**Fix** (`overseer::duty`). A node of a gone site is no candidate, counts for nobody's reach, and loses the lease at once. It costs nothing.

**Test.** `test_a_gone_site_that_still_reaches_etcd_does_not_keep_the_planner`.
