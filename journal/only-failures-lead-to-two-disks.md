# Only failures lead to two disks

**The problem.** [The rule](one-commit-rule.md) said three disks, and had five ways round that: a passive that was 7 ms late, stand-ins that were 100 ms late, a full one, a drained one, and a node that etcd could not name.
Testers lost confirmed mail through each, with two disks that forget and a power cut. Nothing showed when a reply rested on two disks. The opposite bug was there too: without etcd, a slow passive was waited for without end.

[The active's own files](a-file-outside-the-copies.md) had hidden most of this. The fault injector covers only a copy's folder, so the testers' scripts passed. They fail again once the forgetful disk forgets `stand-in/` too, as one real disk would.

**Chosen.** A commit needs three disks unless every further disk has *failed*. That is one state of the active, with one list of failures (`third_disk::failures`), with or without etcd. The status shows it.

## Options

| question | option | verdict |
|---|---|---|
| When has a slow disk failed? | As soon as it is suspected | One stall of 0.1 to 0.3 s brings the votes, so that is the old timer with a larger number. Not built |
| | Only once it has owed a position for 2 s | A disk at 0.6 s a request would slow every delivery for good |
| | **Either, after 2 s** | Built |
| Who is asked while the named disks are late? | Nobody, until the record names another | Three late nodes would hold up mail among 150 |
| | **Any other node, with a note as the trace** | Built. It is what full stand-ins had already, so two mechanisms became one |
| No stand-in has room | Drop the older half, [as before](closing-two-losses.md) | Confirmed mail goes back to two disks |
| | Let every change wait | Nobody could delete mail to make room, and a new active could not commit its first record, so reads would stop too |
| | **Put off new mail, and let other changes go on two disks** | Built |
| The third copy's own disk is full | Put off new mail too | One full disk would stop a database, against promise 34. It counts as a failed copy |
| A disk is back | Feed it in order, and count it once it has caught up | New mail would stay on two disks while a gigabyte is sent |
| | **New log at once, and the gap beside it** | Built |
| What may a read see? | Make the note a condition of the commit | Each step of tidying and each piece of an upload would wait for etcd. The position would also go out before its commit |
| | All that is secured in the database | One change without a trace would stop every mailbox |
| | **All that is secured of its account** | Built |

## What it costs

These are the limits that the scenarios of the simulator keep, among three nodes:

| fault of a passive | longest delivery before | now |
|---|--:|--:|
| It is killed | under 50 ms | the same |
| It is paused or cut off | 22 ms | 1 s, once |
| Its disk hangs | 22 ms | 2 s, once |
| Its disk or link is slow | 22 ms | each takes the disk's time, for up to 4 s |

Among five nodes none of these changes. A third node that is somewhat slower, or far away, is not suspected, so among three nodes each commit now takes the slowest disk's time. The p99 of a busy cluster of three was not measured.

## The protection of 0.4.0

Three ways to lose mail had been open in 0.5.0 and not in 0.4.0: three copies that forget, the active's dead disk beside destroyed logs, and one of `log` and `twin` destroyed on each node.
The active's own files and the passive's twin have closed them. The testers' scripts pass because of these two, with `data_dir` spared as it was for 0.4.0.
The price was counted [then](one-sync-on-each-disk.md): 5.5 syncs and about 530 kB for a delivery at a low rate, where 0.5.0 made 4.2 to 4.5 and wrote 390 to 460 kB. Those runs had different numbers of nodes.

## Wrong guesses

- A handover from a hung disk took 4 s among three nodes: the new active waited for the same disk once more. A copy that begins to follow with a request of 2 s now counts as failed at once.
- A passive with a full disk cost 2 s, until the active heeded its word that the disk does not work.
- We let any note of the last second show that etcd works. One from just before its death then allowed a commit that nothing could secure. Only notes made in the state count now.
- The code was written before the model was changed, and both were first run together.
