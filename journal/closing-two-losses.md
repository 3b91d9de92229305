# Closing two losses

[A file outside the copies](a-file-outside-the-copies.md) left two ways to lose confirmed mail. [A check](rows-and-rules-checked.md) found that a design could avoid both.

## No file outside the copies

The active's `data_dir` hangs or has no block, no stand-in takes its place, and etcd is down. The rule then let three copies do. If all three forgot the same writes, nothing had a trace.
The cause was that exception, and that only one of the three copies' nodes was ever asked.

| option | verdict |
|---|---|
| Only drop the exception | Among three nodes, one hung `data_dir` and etcd would stop the mail. That breaks promise 36 |
| Take the position's blocks at each start, as 0.4.0 did | It covers a full disk, and not one that hangs |
| **Ask each acker's node in turn, and wait if none can** | Built: `third_disk::node_files`. An activation heard those files already |

An acker's files may share a disk with its copy, so they count as a file apart and never as a third disk. The model breaks if they do, or if an activation does not hear them.
They are asked after 100 ms, and at once from then on. Asking after 5 ms would have made each slow write of the active cost a second one among three nodes.

The exception for two disks, among three nodes with one of them and etcd down, now needs such a file too. A node takes the blocks for a position within a second of its first record.

**What it costs.** Changes wait while etcd is down and no `data_dir` of the three nodes and the stand-ins can overwrite one block.

## A stand-in without room

A stand-in that had used its share dropped its older half, even beside 146 nodes with room.

| option | verdict |
|---|---|
| Refuse new log, and go on with a note in etcd | Worse. A disk most often forgets its newest writes, and those would then be on two disks |
| Put new mail off once no node has room | It closes the case, and breaks promises 34 and 47: one dead disk would in the end stop a database. With one of three sites lost it would stop every database, and the others have no room for new copies. By arithmetic that comes after 20 to 100 hours at peak |
| **Hand over to any node with room. Drop the older half only if there is none** | Built |

A stand-in now drops nothing unless the active allows that. It says that it is full at seven eighths of its room, and is then passed over and replaced. It keeps its log, and an activation that lacks log asks every node.

**Without etcd** no other node can be named, and at first the mail then stopped, from six nodes on. Letting the full stand-ins drop log would have brought the loss back.
Now an unnamed node saves the records, and a full stand-in their position after the commit: `third_disk::overflow`. That is a second round trip and sync in series, and was not timed.
With two sites a commit needs a named disk in the other one, so there the mail still waits.

**Why the rest is in the fault model.** Let one copy be away, and the other two have room. Promise 47 then demands a `250` for each further message. Their sum can exceed what all other nodes can spare,
whatever share a design gives them: the rest of those disks is promised to their own copies. From then on some confirmed message is on two disks alone, and those two can forget it.
So a design either breaks that promise or has this case. What it can choose is which log has no third disk. Candor chooses the older, and keeps its position, so the loss is never silent.

## Wrong guesses

- Two scenarios with sites failed, and we blamed the wait for the permission to drop. It now travels with the records, but that was not enough. A node that had just died had counted as one with room,
  and a full stand-in had been replaced by a paused node.
- We expected the model's second search to be cheap. With one swap the two took 24 minutes of processor time in a slow build, and held. The acker's now has no swap.
