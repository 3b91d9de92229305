# The archive's identity, owner and end

## The problem

Nothing said which archive was a cluster's. A node told the share from a bare mount point by the time in the description, by a rank that made those times differ,
by empty "visit" files with the folder's inode, and by what its partners saw. The owner followed from the `peer_secret`. Each rule closed one bug and left the next:

- A node that had noted nothing began an archive in a bare mount point, and `flush` succeeded. Two such archives could stop all uploads.
- A copy of a cluster with the same secrets wrote into production's archive. A restore then gave the copy's mail, and production's `flush` said that all was well.
- An idle database and one whose uploads had stopped looked the same, so `restore --at` succeeded without mail from 21 s earlier.
- Pruning compared the node's clock with the archive's. In a folder those can be one clock, and 40 days of error deleted every restore point.
- Log went with the ring during an outage, so no restore could end inside one.

## What was built

| written down | where | it replaces |
|---|---|---|
| A random id and claim, made only by a command | Two objects in the archive, and one key in etcd with etcd's generation | Times, ranks, visits and witnesses |
| Each database's archived position and hash, and the time up to which that is all | One object for each node, every 3 s | Nothing |
| The same position and hash | One key for each database, once a minute and at each flush | Nothing |
| The serial number of a node's last marks | Its memory, and `known-archive` once a minute | Visits |

A mark's time needs proof that nothing else was saved. The nodes already ask each other for their positions every 2 s. Each saved change is on two copies, so the longest log
of all copies but one reaches beyond all that was saved before the question. A copy that is cut off hears from nobody and marks nothing.

Log that the archive lacks is a precaution like that for an absent copy, with the same budget. Log in doubt is uploaded apart, and only a restore of the latest state takes it.

## Options

- **The id in the description**, with a new format number. An older build would refuse the archive, so an upgrade could not be undone. The label is an object of its own.
- **A mark for each database.** Calculated for 2,400 databases every 3 s, that is 69 million PUTs a day, against 52 million for all else. One object for each of 150 nodes is 4.3 million.
- **Marks by write and rename.** Temporary files would come and go under `cp -r` in a folder that used to be quiet. They are written in place, unless the file has a second link.
- **Refuse every `--at` beyond the mark.** A restore to the moment of a disaster would always fail. It allows the 10 s that a working archive may lag, and prints the mark.
- **Refuse whenever the archive ends early.** One lost segment would then stop archiving until an operator came. An archive whose own marks reach the recorded end has lost objects,
  and gets them again. One whose marks are behind too is an older copy.
- **Draw a new claim every few seconds**, so that a snapshot of all machines, etcd's too, is soon stale. An idle cluster would write to etcd for ever, and every small rollback of etcd would stop archiving.
  Not built. Instead the marks say where their node ran. A node that finds another place there watches them for 7 s, and stands back for good if they change.
  Refusing outright would have stopped every node that was moved. So such a copy can still write while the original is down, or from the same addresses and folders. Production's next `flush` fails, and `archive resume` sets those objects aside.
- **Every copy keeps all log that it has not heard to be archived.** Word takes up to 2 s, so a busy database would copy log for nothing. Only the uploader keeps it at once; the others after 10 s.
- **Step back from a long change** in `user restore`. Nothing records when it began, and a search by time replays the log at each try. It refuses instead.
- **Refuse every time that an undated release may have misdated.** A late mark looks just like a change after a quiet spell, so that is nearly every time. Only a change that an election follows is doubted,
  since a restart of all copies brings one.

None of the costs was measured, and nothing ran against AWS.

## Wrong guesses

- The first marks took the log's end from the last segment. A timeline that has only a page set then had no mark.
- The coordinator was first called from the archive's runtime. A connection's work stays on the runtime that made it, and failovers share that connection, so a hung mount could have held them up. Found by reading.

## Forcing

A forced database takes a timeline above the archive's last. It used to go on after 2 s of silence, and restores could then prefer an earlier forcing's mail.
Now it is refused, unless `--without-archive` is given.
