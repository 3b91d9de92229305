# A coordinator that reads but cannot write

**Problem.** An etcd over its quota answers reads and fails every write. An active stops counting an acker *before* it
swaps that acker out (I6), and began to do so once a read had succeeded. The swap then failed for ever. The passive came
back and still did not count, so the other passive's death stopped mail. With etcd dead, the removal never began.

**Options.**

- *Count it again when etcd says "no space".* That is unsafe: etcd can apply the write that crosses its quota and still
  report that error, and an earlier try may be on its way through another member.
- *Count it again after a read shows the old record.* The same late try could follow the read.
- *A trial write.* The active first swaps in its record unchanged, and begins the removal only on that answer. If the trial
  is stuck, nothing is lost, since both versions list both ackers. It costs one swap, under 1 ms, for each removal. **Chosen.**

A failed write always counts as "outcome unknown". What remains is the one round trip between the trial and the removal:
if etcd fills *or dies* just then, the leaving acker does not count until etcd is back.

**Telling the operator.** Before, the log said "reachable" and "failovers must wait" in turn, several times a second. Now a
failed write followed by a good read means read-only (`coordinator/health.rs`). The log says so once, with the remedy, and so do
`candor status` and `candor_coordinator_read_only`. An idle cluster writes nothing, so each node tries a swap that cannot match every 3 s.
That makes no revision.

**Our own writes.** A busy node rewrites its commit notes every 3 s. By estimate, 150 nodes at 600 bytes fill etcd's default 2 GB in a day
unless someone compacts. Nodes now do so every five minutes, and keep 10,000 revisions. Compaction affects every key, so if etcd
holds any outside `/candor/` they leave it alone, and warn once.

**Checked** by the simulator and the model, which both fail when a read is enough (`DropAckerAfterRead`).

**A switchover as etcd fills.** An epoch takes two writes, and the first deposes the old active. If etcd fills or dies between them, the database waits for it. That is open.
Letting the heir serve unpublished, while all three copies acknowledge, was built and passed the test. It lost saved mail: two disks that went back to just after the
epoch's opening took it for an interrupted activation, and went on without the third. So it was not kept: `bugs/return-deposed-an-active-as-etcd-filled.md`.
