# An etcd that denied its status counted as down

**Found by** the tester of backups, with a proxy in place of such a release. Some releases of etcd keep `Maintenance/Status` for root. With the manual's role no database failed over, and the status said only that the coordinator did not answer.

**Cause.** Each connection took etcd's cluster id from that call, and each checked read the raft index.

**Fix.** If it is denied, the id comes from the header of an ordinary read, and the index is done without. Revisions and [stamps](restores-of-etcd-went-unnoticed.md) still show a restore.

**Cost.** With such a release, a restored snapshot is like files that were copied back: only a node that saw the later state notices it. The status warns of that.

**Test.** `test_hidden_restores.StatusOnlyForRoot`, also with a proxy. No such release was run.
