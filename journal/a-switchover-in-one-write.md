# A switchover in one write

**Problem.** An epoch takes two writes, a claim and a publication, and the first deposes the active. etcd applies the write that crosses its quota, and refuses the rest.
If that was a switchover's claim, a database with three well copies [waited for an operator](bugs/return-deposed-an-active-as-etcd-filled.md).

**What the second write does.** It tells later failovers where to look for commits. And it proves that no restore has undone the claim while the epoch was being opened.

| option | verdict |
|---|---|
| The heir serves unpublished, and the record says nothing | Built earlier. Two old disks took its epoch for an interrupted activation, and lost mail |
| The claim names the *heir*, which serves as soon as its publication fails | Built. It would also cover an etcd that dies. It held in 28 of the model's 34 searches, and broke six: all have a restore, with a move or a liar |
| **The same, once a read after the opening still shows the claim** | Chosen. A full etcd answers reads |

**Wrong guess.** That an heir without a publication is like one whose publication a restore took away, which the rules already survive. It is so only if the claim still stood when the epoch was open.
In the model's shortest story, etcd goes back just after the claim. The old active puts its record back and finishes a move with a new copy, while the heir serves with the third. The read closes that gap.
`StandInWithoutRead` keeps the rejected design in the model.

**The rules.**
- Only a named acker's claim on a published, undoubted record names an heir, and only from level 4: an older build would drop the field.
- The heir counts only instances that the record names. Its marks carry the claim's version, or its death would look like a restore, and wait for all three copies.
- Until something is published, a failover also covers the heir's pairs, and does not take its epoch for an interrupted activation.
- A claim that fills etcd is answered with an error. So an heir reads how each failed swap ended.

**Cost.** If the heir dies between claim and publication while the other acker has just restarted, the database waits for the heir, as it would a moment later.

**Left.** If etcd answers nothing at all in that moment, the database waits until it does: the heir cannot tell that from a restore behind a cut link.
An unpublished heir cannot change its ackers, so it goes on only while those that it began with do.

**Tests.** `full_coordinator` in the simulator, and the two `an_heir_` searches of the model.
