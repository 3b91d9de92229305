# The advice for a full etcd failed

**Found by** the tester who tried the faults in public reports. The status said to run `etcdctl compact`, which needs a revision, and `etcdctl defrag`, which shrinks only one member. The others raised the alarm again.

**Cause.** No test ran what the status and the runbook print.

**Fix.** Both now have commands that work as they stand. The manual also names `etcdutl`, which has replaced `etcdctl snapshot restore`.

**Cost.** None.

**Test.** `test_full_etcd`, which runs the printed commands against three members, and compares them with the runbook's.
