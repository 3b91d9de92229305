# The coordinator is etcd, or a built-in stand-in

**Problem.** A failover needs one linearizable compare-and-swap on a small record. Commits and reads
need nothing, so the coordinator must be right and easy to run, but need not be fast.

**Options**, weighed on paper.

- *Raft inside the nodes.* Nothing more to install. But Raft assumes that a disk keeps what it synced,
  and these are the very disks that we distrust; the epoch would roll back together with the mail.
  Membership changes, snapshots and their tools would be ours to write too.
- *ZooKeeper.* It needs a JVM, its plain reads may be stale, and it swaps by a version counter of its own.
- *etcd.* Linearizable reads, swaps by value, a Debian package, and operators who know it.

**Chosen: etcd**, and a built-in coordinator (one process, one checksummed file) so that `candor dev`
needs only Rust. Each offers gets, a swap, and a list that goes on as a watch. All else is written
once, and one set of contract tests runs against real processes of both.

**Swaps compare values, not revisions.** After a restore from a backup, etcd issues the same revisions
again for different contents. A value also needs no read beforehand, so a swap is one round trip, and
repeating it is harmless. That lets us ask a second member while the first still hangs. etcd compares
bytes, though, and an equal record may be spelled differently. So when a failed swap finds a record
that parses as the expected one, it is tried again against those bytes.

**A watch never resumes.** After any break it lists everything, since a remembered revision may have been
compacted or reissued. When idle it makes a linearizable read every half second, which exposes both a
dead connection and a member without a quorum.

**Client library.** `etcd-client` builds only with protoc, which a vendored binary and a wrapper script
can supply. `tonic` with `protox` needs a build script and `.proto` files. Both worked in earlier trials.
We use three calls, so we declare their messages by hand for `prost` and generate nothing.

**Measured** with `cargo bench -p candor-cluster --bench coordinator`: 1,000 databases, one call at a time,
loopback, on a busy 32-core VM whose disk syncs quickly. Median, and 99th percentile:

| | read | swap |
|---|---|---|
| etcd 3.4.23, one member | 0.36 ms, 1.3 ms | 0.59 ms, 1.3 ms |
| built in | 0.07 ms, 0.12 ms | 0.86 ms, 1.1 ms |

The coordinator added 41 crates. A clean development build of `candor-cluster` went from 19 s to 28 s,
and from 112 to 180 CPU-seconds (one run each).

**Limits.**

- Commit notes change every few seconds, and by default etcd keeps every old value until its quota is full.
  We compact it unless others share it: see `a-full-coordinator.md`.
- A node's notes are one value, of about 22 bytes a database, and each read or swap fetches three. That is
  wasteful beyond a few thousand databases a node, and at 65,536 it is close to etcd's 1.5 MiB limit.
- The built-in coordinator rewrites its whole file, and a draft of it, for each batch of swaps.
- TLS to etcd, with a client certificate, came later: [tls.md](../docs/operating/tls.md). Without it, keep etcd on a private network: its keys show the cluster id.
