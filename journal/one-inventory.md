# One inventory of old files, and copies that take their files along

## The problem

Testers lost mail in three ways with one cause: a node had files with committed data that some part of it did not know of. Repair, deletion, the status and
`node remove` each kept their own list. And a copy that changed disks started empty, which made such files out of a sound copy.

## The inventory

It is what each disk's watcher lists: every folder `db<N>` that is not the copy's home, and every entry in `set-aside`. So it also has what an older release
or a lost manifest left. The manifest keeps the last list, for a disk that is away at the next start.

| option | why not |
|---|---|
| Note the log's end when a copy leaves, and judge by that | A broken copy cannot tell it, and older releases noted none. The files themselves can |
| Move every old copy to `set-aside` | Each `disk add` would raise alarms, and fill the old disk |
| A new field in the nodes' reports | `old_copies` and `set_aside` were enough, so it all works before `upgrade finish` |

Deleting takes a `SpareProof`, which one function makes, for moves between nodes too.

## Changing disks

None of the other options was built, and nothing was timed.

| option | outcome |
|---|---|
| Seed a second copy on the same node | Records, links and ackers name a copy by its node |
| Close the copy, and copy its files | It is out of service for the whole time |
| Seed it, but only once the record has dropped it | It ends the wait for a forcing, but still leaves two copies. Kept for copies that have stopped working |
| **Copy the files while the copy serves, note its writes, and close it only for the last of them** | Built. To the database it is a restart, which the model and the simulator cover |

The disk queue notes each write when it ends, so a piece that was read while it was being written is copied again. All that is written is read back before the copy closes for good.
The copy keeps its folder id. So a manifest that loses its write now gives an old disk under the present id, where it gave a former id. That is one lying disk.

The files of a lying or failing disk [are copied too](bugs/copy-left-a-faulty-disk-empty.md), under a new id.
