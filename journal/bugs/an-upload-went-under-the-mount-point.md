# An upload went under the bare mount point

**Found by** the tester of recorded load.

**What broke.** The archive's folder was unmounted for a moment, between a node's look at the label and its write. The log went under the mount point, was read back from there, and counted as archived. The status was fine, and a restore failed. If the node's marks went there, it took the real archive for an older copy.

**Cause.** The label was checked only before a write.

**Fix.** After each write of a history's object to a folder, and before it is read back, the node opens the folder once, and looks in it for both the object and a label or description. If either is missing, the archive counts as unavailable, and the write is repeated later.

With that alone, hundreds of short unmounts still made a node write labels and a description under the mount point, since it took them for lost. It now calls those missing only between two sightings of a label. No test shows that race.

That left a hole: if a whole older copy of the archive lay under the mount point, it had a label too, and the write counted.

**Second fix, which replaces the look after the write.** A write opens the folder once, checks what it has opened, and writes through that descriptor with `openat` and `renameat`. An unmount can no longer redirect it.
The folder must have a label or description, this node's last marks, and the last object that this process added within the hour. The last is not asked of the very folder (device and inode) to which it was added, where it may have been pruned.

| option | why not |
|---|---|
| Only the last object, as first proposed | A process that has just started has none, and an idle one only overwrites. A legitimate deletion would also stop all writes |
| Only the marks | They are saved every 3 s, so a copy made since passes |
| The library's own writes, under `/proc/self/fd/N` | A write that has timed out goes on in its thread after the descriptor is closed, and the number may by then name another folder |

**What remains.** A copy that has every byte of the archive is the archive, as far as any check can tell. The gap is found by the next flush or hourly round.

**Third fix: a node's first write.** Both checks look for this node's own last writes. In one full run of three, the uploader stalled on the flapping mount, and the active took over.
It had not yet written, so it put a segment and its marks into the older copy. Now a process looks at the folder as it starts, and keeps to that one until it has written.
Another folder takes its place at once if it has later marks of any node, and otherwise after 10 s, since all nodes may have mounted the volume again.

| option | why not |
|---|---|
| Every node saves marks as it starts | It tried that already. Those marks are a first write too, and can go astray |
| The first write demands the segment that it continues | A copy that was made while the database was idle has it. The marks continue nothing |
| Keep the first folder open, and write through it | It could not be unmounted while etcd is down, since no write comes then |

A node can also start while the folder is unmounted, and so find the copy first. etcd's record of the log's end tells only of a copy that lacks over a minute of that database's log.
So from level 6 an uploader first asks the other two nodes for their last marks, and refuses a folder that has neither. If all three start on the same copy, nobody can tell it from the archive.

**Cost.** One small read and three looks for each write. Not timed.

**Tests.** `a_write_that_goes_under_the_bare_mount_point_fails`, `no_write_goes_to_an_older_copy_under_the_mount_point`, `nor_does_the_first_write_of_a_node`, and `test_archive_mounts`, in which release 0.4.0 writes to the older copy.
