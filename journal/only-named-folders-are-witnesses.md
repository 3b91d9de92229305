# Only named folders are witnesses

**Problem.** Among three nodes, etcd goes back unseen, one disk is replaced, and the node with the later mail is down. That harms two of four, so it is beyond the fault model.
But a new folder can be seen, so the database can wait. [Five fixes](bugs/a-deposed-active-failed-over-with-a-new-folder.md) had each closed one way of going on, and reading found a sixth:
two of them took a node without an entry in `members` for one whose folder had not changed.

**Why the model missed them.** It began after one particular harm. It now begins at the first publishing, and the backup, the restore and the replacement of any disk come at any moment.
Its shortest loss took seven steps, and had no deposed active at all. The simulator then forked the log in four ways:

| The backup is from | Who went on beside the new folder |
|---|---|
| Before a passive first became an acker | The deposed active, in its own epoch |
| Between the successor's claim and its publishing | The deposed active, which lost its role before the new folder came, and so stayed trusted |
| When the emptied passive was the only acker | The deposed active, after a restart. The manual listed this one |
| When a passive was the only acker, which was later dropped unawares | That passive |

**Cause.** Among three nodes no votes are taken, because any two pairs of copies share one. A copy in a new folder is not that one, yet it made a pair.

**The rule.** A copy speaks for the past only in the folder that the record names. No entry names none.

- An activation needs two such copies, or all three copies, or a watch that is unbroken since two such copies were last in the record's epoch. The active learns that from an acker's echo, and a passive from a write of its active.
- So an active must name a folder only after it is confirmed. It used to name it first and withhold its mark, and that doubt died with its role. Where the watch or the votes must confirm it, it first writes its record unchanged.

Nothing new is stored or sent. Three rules went: the loss of trust beside a new folder, the check of folders after a clean stop, and the 2 s for a third copy.
That last went by `former_folder`, which stays for good. Beside a paused third copy, a handover took 938 ms of simulated time once any disk had been replaced, and now takes under 100.

| Option | Verdict |
|---|---|
| Take a missing entry for a changed folder, in the two places | By reading, it closes only the first row. Not built |
| Mark an unconfirmed folder in the record | A new stored field, which would help only after `upgrade finish`. Not built |
| Clear `former_folder` on confirmation | It also tells a disk that is mounted again from a new one. Not built |
| Always wait for the third copy | A failover while a disk is being replaced would wait, though etcd never stirred. Not built |

**Price.** With one node down and one folder not yet named, the database now waits if the remaining node has restarted, or if its watch broke after the active's last write. That equals the third or fourth row.
`candor coordinator vouch` ends the wait.

**Left.** An old disk, or a folder that keeps its id and loses a copy's files, still passes for a witness. While an older release runs on a node, that node keeps its own rules.
The model takes an activation for one step, and admitting a folder and naming it for another.

**The simulator** shows the watch among three nodes only once a folder is new or unnamed, or if a script asks. So its random runs wait in some places where real nodes go on.
Always showing it was tried. An active probes for each watch, which changed the course of every seed, also of those that are kept for the bug that they once met.
Seed 29 then met a flaw of its own: it threw a second folder away before the record had named the first new one, and expected mail to flow. Two new folders wait by design, so a disk now stays harmed until it is named.
