# A first node of a grown cluster served nobody after a start without etcd

**Found by** the tester of failovers. Each delivery through it got 451 until etcd was back.

**Cause.** A node of three need not ask its peers about removals. It decided that once, before it had read of the fourth.

**Fix.** It decides again in each round of asking.

**Cost.** None.

**Test.** `test_a_first_node_that_starts_without_etcd_passes_mail_on`.
