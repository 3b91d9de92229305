# A preferred copy deposed a working active as etcd filled

**Found by** the simulator (`forced`, seeds 7001674 and 7003631). Mail stopped until etcd had room again.

**Cause.** etcd applies the write that crosses its quota, and refuses the rest. That write was the claim of a copy that took its database back.
The claim deposed the active, and nobody could publish.

**Fix.** The preferred copy now asks the active, which makes a trial write, and hands over only on its answer
(`full_coordinator::the_preferred_copy_leaves_...`).

**Cost.** A new message, and one more swap for each return. A database does not return while its active is cut off from etcd.

**Left.** As for [dropping an acker](../a-full-coordinator.md): if etcd fills or dies in the round trips between the trial and publishing, the database waits for it.
An epoch takes two writes, and the first must depose the old active. A switchover that an operator orders makes no trial.

**Ways to close that, none of them built.**

- *The old active goes on.* By then the others have promised the new epoch and opened it. A publishing write that failed may still be applied, so only another write could call it off.
- *One write, after the fence.* The same: if its outcome is unknown, neither copy may serve.
- *The heir serves unpublished, while all three copies acknowledge.* This looks safe, since any later failover hears one of them. But the failover rule, the ranking of logs and
  forcing all take it that nothing is committed in an unpublished epoch, so it needs the model first. It does not help while a copy is down.
