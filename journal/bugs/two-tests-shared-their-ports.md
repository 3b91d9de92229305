# Two tests could share their ports

**Found by** the fixer of migrations, in a run of `test_broken_off`.

**What broke.** A restarted node answered "the admin token is missing or wrong", and its log had a link from a node of another cluster.

**Cause.** A test claimed its ports by listening on the last of them. A cluster of over five nodes needs two blocks, and the first looked free while those nodes were down.

**Fix.** Each block is claimed by a socket of its own, which takes none of the ports.

**Cost.** None: the product is unchanged.

**Tests.** None.
