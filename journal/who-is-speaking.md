# Who is speaking

**Problem.** A node's id was taken to mean one process on one disk. When a replaced host booted again, logs diverged
and mail was lost. Two unmounted disks were taken for two honest empty ones. The model, given twins, shows three causes:

1. Twins wrote the same bytes to claim an epoch. Each read the record back, and took the swap for its own.
2. An active counted whichever twin acknowledged, so a commit could be on a disk that no failover would hear from.
3. A twin that had once caught up stayed *trusted*, and vouched for commits that only the other had acknowledged.

**The protocol.** Each opening of a copy draws an *instance* id. Claims, fences and promises carry it. The record names
the instance of the active and of each acker, and only that one counts or is trusted. So a restarted acker costs one swap
and one log record before it counts. That swap replaced an older special case for restored coordinators. Nothing is
added to a commit. We rejected naming the folder's lock instead, which would spare that swap: safety would rest on a boot id.

**Folders.** The same entry holds the folder's random id, and the one before it. So *new* needs no flag on a disk that
may lie, and lasts across restarts. Two new folders wait, unless a trusted copy vouches for every commit. They wait even
when the intact third copy would do: mail would go on in the bare mount points, and be out of reach after the mount.
A *former* folder is only an old disk, but an active and its acker may not both be in one. With etcd wiped, an empty log means new.

**Admission** keeps twins from deposing each other for ever. The coordinator holds each node's address and process.

| option | why not |
|---|---|
| A lease | Every restart after a crash waits it out, and every node writes to etcd all day |
| The config's address | A twin has the same, or 0.0.0.0 |
| The machine id | Clones share it, and containers change it |

The address is the one that the host really has. A restart on the same kernel holds the same port, which proves the
last process dead: it is admitted by one read. After a reboot it *challenges* the recorded process, and takes over after
2 s of silence. Peers compare the record at each new link and at each change, so the loser need not reach etcd.

**Clones.** Peers at first took any *later generation* of a node on its word, since their own view of etcd may lag. But a
clone counts on from the same number in its copy of etcd. Two cloned nodes, moved there and still listing the third's
address, displaced the originals at that node, and 7 of 12 messages acknowledged through it went to the clone (`test_clones`).
Now an admitted process must be the one that the peer's own coordinator names. The price: a node that is cut off from
etcd does not link to a peer that has rebooted. One that is not admitted may still link from the recorded address, and ends
that link when it is admitted. We rejected comparing etcd's cluster id: cloned machines share it, and a restore may change it.
`node moved --config` also used to ask any node that the file listed, so a clone's config moved the original.
A process is admitted only once it has the list of its peers' records. With that list a second late, a restarted node took a
clone's copies for its ackers, and was about to have the originals set aside. A node without a peer's record passes calls and log only to
the process that answers at that peer's configured address: [the bug](bugs/node-without-etcd-handed-mail-to-a-clone.md).

**The layout** is stored in the folder and the coordinator only once a commit has proved it. Storing it at the first start
let one wrong config shut out the right one.

**Wrong guesses.** Promising one epoch to two leaders lost no mail in the model's 9 M states, since only one of them can
publish; the simulator checks the promise itself. Telling instances apart made the largest search 90 times larger, so the
large ones do not. And a restarted acker at first waited 1.2 s behind a lost request to the coordinator, which is now
sent again as soon as the watch reconnects.
