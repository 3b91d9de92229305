# Word of a clean stop

**Problem.** After all nodes were stopped, one server that did not return kept its databases offline. A restarted copy is untrusted (I7),
so nothing showed that the other two had the last commit.

**Chosen.** The published active stops committing and answering for good, then swaps its last commit's position into the record. A failover
needs no third copy if two have followed that epoch and one reaches the position. Publishing ends the word, and a doubted record's counts for nothing.

| Option | Verdict |
|---|---|
| Word in the data folder | An old disk brings back old word. Not built |
| A passive's word | The other two may have gone on. Not built |
| Both copies must reach the position | The standby gets its log in batches, so under load it often would not. The other copy supplies it anyway |
| Skip no UIDs, and give the third copy no grace, after a clean stop | Not taken. A snapshot of all disks and etcd brings the word back with it, and the skip is then all that protects clients |

**Model.** With a liar: 20,466 states. With a restored coordinator: 314,504. Committing after the word, or a word without its position, loses mail in 15 steps.

**Found on the way,** by reading. If all nodes get SIGTERM together, each hands over to one that is about to exit, and a claim deposes the active before
it has left word. So a stopping copy claims no epoch.
