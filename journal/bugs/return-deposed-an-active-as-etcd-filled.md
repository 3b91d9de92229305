# A preferred copy deposed a working active as etcd filled

**Found by** the simulator (`forced`, seeds 7001674 and 7003631). Mail stopped until etcd had room again.

**Cause.** etcd applies the write that crosses its quota, and refuses the rest. That write was the claim of a copy that took its database back.
The claim deposed the active, and nobody could publish.

**Fix.** The preferred copy now asks the active, which makes a trial write, and hands over only on its answer
(`full_coordinator::the_preferred_copy_leaves_...`).

**Cost.** A new message, and one more swap for each return. A database does not return while its active is cut off from etcd.

**Left.** As for [dropping an acker](../a-full-coordinator.md): if etcd fills or dies in the round trips between the trial and publishing, the database waits for it.
An epoch takes two writes, and the first must depose the old active. A switchover that an operator orders makes no trial.

**Ways to close that.** For a full etcd, [a later design](../a-switchover-in-one-write.md) did. These came before it.

- *The old active goes on.* By then the others have promised the new epoch and opened it. A publishing write that failed may still be applied, so only another write could call it off.
- *One write, after the fence.* The same: if its outcome is unknown, neither copy may serve.
- *The heir serves unpublished, while all three copies acknowledge.* With this, the test passed, and so did 200 seeds of `cluster`. **But it lost saved mail.** In a scripted run two disks went back to just after
  the epoch's opening, while the third copy was down. They took that for an interrupted activation (`can_resume`), and went on without the mail that the third had, where now they would wait.
  So the claim would have to say that its heir may serve, and later failovers not resume it. That is not built, and needs the model first. The heir must also cut the old active's tail before publishing.
  None of it helps while a copy is down.
- *A trusted active publishes its heir in one swap.* Thought through, and neither modelled nor built. If the active stops committing first, a swap whose outcome is unknown leaves both copies
  unable to serve, as above. So it must go on until the heir, having seen the swap, fences it. Then the record names a published active whose log may lack the last commits of the epoch
  before, and step 2 of a failover must still wait for the old active and its ackers until the heir has opened its epoch. That changes the record and the rule for every failover.
