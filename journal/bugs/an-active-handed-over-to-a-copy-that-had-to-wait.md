# An active handed over to a copy that had to wait

**Found by** the tester of orders and outages of etcd.

**What broke.** The active was cut off from etcd, etcd was restored or wiped, and a passive died. After 5 s the active handed over. Its successor waited for the dead copy, so mail stopped.

**Cause.** The active asked only whether an acker reached etcd. After a restore, an activation needs every copy.

**Fix.** The acker now reads the record. The active hands over only if that is not doubted, and is no older than its own. The question is new at level 5, so below that the active stays.

**Cost.** One read of etcd each second for each acker of such an active. While it stays, its moves wait until it reaches etcd. A restore just between the last read and the claim can still stop the database.

**Test.** `test_beside_cuts.ActiveWithoutEtcd.test_it_keeps_a_database_that_no_other_copy_could_take`.
