# Two more restores of etcd went unnoticed

**Found by** the tester of the fixes for copies and disks, and by reading. No loss was shown. But each supplies the "unseen" that several losses need.

| What went unnoticed | Cause | Fix |
|---|---|---|
| The same files, put back a second time | Revisions were compared only within one generation. Any other passed for a newer one | A node remembers the last 16 generations that it has seen end |
| A snapshot or files, after other users' writes and leases | Those make up for both the revision and the raft index | Each node raises a counter of its own in etcd, its *stamp*, after it has seen a record or an order change, or has noted a safeguard. It remembers that in `etcd-seen` |

| Option | Verdict |
|---|---|
| Number the generations | An older build would drop the number, which would look like a restore. Not built |
| One counter for all nodes | A node that missed the later state would raise it, and so hide the restore from those that saw it. Not built |
| **A stamp for each node** | Built. Older builds never read those keys |

**Cost.** While records change, a node writes to etcd up to four times a second, and once in 5 s in a large fleet. An idle cluster writes nothing more.

**Left.** A node knows only what it has stamped and saved, which takes up to about a second, or six in a large fleet. If no node that is up has seen the later state, [nothing can tell](../what-no-design-keeps.md).
Nodes keep no memory of the built-in coordinator.

**Tests.** `test_hidden_restores.BesideOtherUsers`.
