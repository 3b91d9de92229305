# `safe-to-stop` said yes just after a restore of etcd

**What broke.** For about 0.15 s after `snapshot restore` it said yes. The node was stopped, and a database waited until it came back.
**Found** by the tester of the operator's tools.

**Cause.** A failover on a doubted record needs every copy. The command asked only whether the coordinator answers.
An active that is cut off from etcd never puts its record back, so the window had no bound.

**Fix.** It reads the coordinator's generation, and says no while a record of the node's databases is doubted.

**Cost.** None but those refusals.

**Test.** `test_the_active_must_have_put_its_record_back_into_a_restored_etcd`.
