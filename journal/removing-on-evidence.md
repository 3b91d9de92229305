# Removing a node on its own evidence

**The problem.** `node remove` ends by telling the operator to wipe the node. It missed mail in `set-aside` whenever etcd had no note of it: the node had died first, or etcd had been wiped.
[Three fixes](bugs/removal-missed-entries-without-a-note.md) each added a guess, and a test still failed.

**The rule.** Nobody but the node can know what its disks hold. So it searches them when it is asked, and whatever it cannot search needs the operator's word. The notes, and the task that wrote them, are gone.

| the doubt | the evidence |
|---|---|
| The node is silent | None. The operator must say |
| A disk is away, even a retired one | The search fails there, unless `disk forget` was given for it |
| The node runs on a bare mount point | Its folder has never held a commit, though the placements say that the node may have had a copy |
| It has been given copies there since | Its record in etcd says that an earlier process had another folder |

| option | why not |
|---|---|
| Demand `--abandon-old-copies` | Tried before. Each dead server would need it, and it also skips the check that two copies of every page are whole. So the new option waives only the search |
| Use the node's usual report | It is from the last look, and keeps the old list after an error |
| Let a silent node go if the placements say that it never had a copy | A forcing after a wipe of etcd can forget a move, and that is just when a copy is set aside |

**Cost.** Replacing a dead server takes one more option. So does removing a node that has ever had its data folder replaced, or was moved.

**What remains.** A node whose earlier folder is not mounted, and that has held copies in the new one, passes if etcd has also been wiped since, or if release 0.4.0 made that change of folder. By then the new folder is its disk in every respect.
That was [closed later](limits-and-operators-checked.md#what-was-found) for clusters that have been forced or restored.

**Tests.** `test_unmounted_removal`.
