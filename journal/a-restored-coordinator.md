# Noticing a restored coordinator

**Problem.** The copies notice a restore only if one of them has seen a later record. A deposed active has not, nor have two copies
that were absent for a whole move, nor has an empty disk. To them the old record is the latest, and the database forks.

**The rule** (`cluster/src/coordinator/restores.rs`). One key holds the coordinator's *generation*, and each record names the one in which
it was written. Every read or swap of a record fetches that key too, and asks the same member of etcd for its raft index.

1. Whoever notices a restore swaps in a new, random generation. That is stored, so it holds for nodes that come later.
2. A record of another generation is shown as *doubted*. Nothing is rewritten for that, so it cannot be half done.
3. The old rules do the rest. An active changes nothing until an acker that counts, or every copy, has echoed a probe. A failover
   hears all three copies. No copy is deleted on such a record.

| how it went back | how that shows |
|---|---|
| `snapshot restore` | The raft log begins anew. The key holds an earlier index, which the nodes keep within an eighth of the real one, as of etcd's last change. They fill a young log to 128 entries. Each revision since must have added an entry |
| Files copied back, or machines reverted | A running node sees an older revision than it saw before. That fails if all restart, or etcd passes that revision first |
| Either, or the built-in coordinator's file | `candor coordinator restored` |

**No false alarms.** A member that has answered with the key has applied the write of it, so its index is beyond the one stored there.
A member that lags does not answer a linearizable read until it has caught up.

**Rejected.** etcd's cluster id and term: a restore with the same members gives the same id, and a young cluster has the same term.

**Files that go back unseen and unannounced.** etcd is then in a state that it really had. The same goes for a snapshot if other users of that etcd
fill seven eighths of its whole former log with requests that change no key, before any node looks. A deposed active still moves no copy alone: `bugs/deposed-active-rebuilt-after-an-unseen-restore.md`.
Two forks remain: `bugs/old-copies-fail-over-after-an-unseen-restore.md`.

**Cost.** One more request for each read or swap of a record, [in the same round trip](round-trips-of-a-failover.md), and two small reads a node twice a second. etcd must answer `Maintenance/Status`.
After a restore, a database whose active is gone waits for all three copies, where two sometimes did. One with only its active left is not rebuilt until
it is forced. Records gain a field after the first restore.
