# A switchover in one write

**Built, and taken out again.** The code is in the commits before the one named "Take the heir out again".

**Problem.** An epoch takes two writes, a claim and a publication, and the first deposes the active. etcd applies the write that crosses its quota, and refuses the rest.
If that was a switchover's claim, a database with three well copies [waited for an operator](bugs/return-deposed-an-active-as-etcd-filled.md).

**What the second write does.** It tells later failovers where to look for commits. And it proves that no restore has undone the claim while the epoch was being opened.

| option | verdict |
|---|---|
| The heir serves unpublished, and the record says nothing | Built earlier. Two old disks took its epoch for an interrupted activation, and lost mail |
| The claim names the *heir*, which serves as soon as its publication fails | Built. It would also cover an etcd that dies. It held in 28 of the model's 34 searches, and broke six: all have a restore, with a move or a liar |
| The same, once a read after the opening still shows the claim | Built. A full etcd answers reads. Those six searches hold, and so do the simulator's runs under every fault, with moves and with forcing. A deeper search breaks it: see below |

**Wrong guess.** That an heir without a publication is like one whose publication a restore took away, which the rules already survive. It is so only if the claim still stood when the epoch was open.
In the model's shortest story, etcd goes back just after the claim. The old active puts its record back and finishes a move with a new copy, while the heir serves with the third. The read closes that gap.

**The rules.**
- Only a named acker's claim on a published, undoubted record names an heir, and only from level 4: an older build would drop the field.
- The heir counts only instances that the record names. Its marks carry the claim's version, or its death would look like a restore, and wait for all three copies.
- Until something is published, a failover also covers the heir's pairs, and does not take its epoch for an interrupted activation.
- A claim that fills etcd is answered with an error. So an heir reads how each failed swap ended.

**Cost.** If the heir dies between claim and publication while the other acker has just restarted, the database waits for the heir, as it would a moment later.

**Left.** If etcd answers nothing at all in that moment, the database waits until it does: the heir cannot tell that from a restore behind a cut link.
An unpublished heir cannot change its ackers, so it goes on only while those that it began with do.

**What broke it.** Two liars at once and an answering third copy, with two claims where the suite has one. The heir commits. Its disk is then emptied, and its acker's goes back to the opening record.
`chain::best` ranks an unpublished epoch with only that record as the log before it. So the old active's uncommitted tail wins, which the heir had cut.

**Next.** Rank the heir's epoch as a published one. That is near `RankEmptyEpochs`, which a restore breaks, so every search with a restore must run again.
Two claims with new folders, read errors, a clean stop, an acker change or twins were not searched, nor was the same search without heirs.
