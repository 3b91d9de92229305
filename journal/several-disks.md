# Several disks in a node

## The problem

A node had one data folder, one disk queue and one pacer. A server with four disks needed RAID, or four nodes in one rack. With links from
`db<N>` to other disks, one liar was blamed on all, and an unmounted disk looked like lost files.

## What was chosen

A working copy has since come to take its files along: [one-inventory.md](one-inventory.md).

A `Volume` for each disk, and a manifest in the data folder that names each disk's folder id and each copy's disk. The coordinator knows nothing of disks.
To a database, a copy that changes disks is a replaced disk with a new folder id, which the model and the simulator already cover. So no rule of failover changed.
The steps around that (`host/src/volume/departure.rs`) are tested only with real processes.

The options below were weighed by reasoning. None of them was built or measured.

| option | why not |
|---|---|
| Move a failed disk's copies to other nodes | A cluster of three has no other node |
| Seed the new copy beside the old, and then swap | It keeps three copies throughout. But records, links and ackers name a copy by its node, so all would change |
| Copy the files from disk to disk | It saves the network, but the copy is closed just as long, and a dead or lying disk needs seeding anyway |
| List the disks in the config | `disk add` would need a restart, or would let the admin API name any path |
| Keep the node's votes and placements on every disk | The node would outlive its system disk. But a start with some disks away could then take back a vote |

A copy's folder id is its disk's, mixed with a number drawn at each change of disk. Without that, a copy that returned empty to an earlier disk would pass
for the *former* folder, and escape the rule against two new ones.

Bad pages and request times are gauged for each disk, so that a storm on one does not make the node a suspect. Slow log writes still count against the node:
nothing else would take the actives off a disk that is slow by less than 2 s.

## What failed

The test in which all three nodes retire a disk at once, through a kill, found two faults in the first version.

- A copy that had just restarted left its disk before it had caught up. It counted as broken, so its old files were kept for good. A copy on a sound disk now catches up first.
- Copies closed when the other two reported being caught up, and then had to open again for want of a serving active. The other passive had only just
  returned. Now the active must list it as an acker first.

## A disk that hangs while a copy opens

The copy's task waited for the opening, so it never heard the order to leave. It now listens after 10 s, if the disk is being retired.
The opening may still end later, but on files that are never used again. A slow opening is not held against the disk: a long log is slow too.

## One slow disk among several

Its log writes made the node a suspect, and all its actives handed over.

| Option | Outcome |
|---|---|
| Judge the node by its best disk, and let an active on a slow one hand over | A second detector, which compares a node's disks with each other. A checkpoint on all three copies could pass a database round |
| Votes for each disk | Every message of the detector would change |
| **The node names the copies on its quick disks, and their passives leave them be** | The only one built. Detection is untouched, and a lost word only brings back the old behaviour |

The word goes out before the pong that can bring the votes. The simulator's `other_disk` scenarios give a node a second disk, of which only the log writes' times exist.
The active stays beside it, and leaves once its own disk, links or processor slow down. Random runs have no second disk.

## The small files stay apart

Owner, layout, members, votes, placements and the list of disks do not go through `Disk`. One manifest for all of them was weighed, and not built.

- `owner` and `layout` must stay as they are, since their wording is what refuses an older build.
- Votes are synced on the path of a failover, in place. Each would rewrite up to a megabyte of members.
- One torn manifest would lose all of them together. Each has its own way back now.

So the built-in injector does not reach them. The FUSE disk does, below their real calls: `test_small_files`.
