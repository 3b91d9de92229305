# Rolling upgrades

**Problem.** An upgrade stopped every node, and could not be undone: the link version had to be equal, and a build stamped its own level
on each folder as it started.

## Who decides that the level rises

| Option | Verdict |
|---|---|
| `finish` asks each node for its build, then writes the level | A node can go back between the two, and become the active of a database that it cannot read. Not built |
| Each node's own record in etcd has its build | The coordinator swaps one key at a time, so the race stays. Not built |
| The level and the set of ready nodes are one record | Chosen. An older process takes its node out of the set before it is admitted, and `finish` needs the set whole. Only the first of the two swaps succeeds |

The set is empty outside an upgrade, so an ordinary start costs reads and no write.

A database follows the cluster with its next change. The first draft had only the explicit change that `finish` sends. But a forcing can undo
that, and the page with the level can be lost and made anew. Each would have needed a watcher.

An empty folder does not show a new cluster: it may be a replaced disk in the middle of an upgrade. So a new folder has no level, and a
cluster gets its first one only when most nodes are up, and neither they nor etcd know any.

## The wire

The first plan was a level for each link, and an encoder for each level. The cluster's level does the same with nothing to negotiate for each
frame, since every member reads it. The price: a new frame is of no use until `finish`.

## The older build in the tests

| Option | Verdict |
|---|---|
| A feature of `mail` | Compiles most of the workspace a third time. Not built |
| A switch at run time | It is no other build, and it would ship. Not built |
| A feature of the last crate, which declares the level | Chosen: one crate and one link |

That build never writes the higher level, and refuses folders, clusters and archives that have it. But it has the newer readers in it. So it
cannot show a record that was written too early: each writer's own tests must. `CANDOR_PREVIOUS` takes a real older binary.

## Shedding sessions

One semaphore hands out the farewells, to sessions that wait for their client. A deadline for each session would have woken all of them
at the signal. The rate of 500 a second is a choice, and was not measured against the other nodes' logins.

## A lost layout file

633bdd2 refused a folder only by its `layout` file. It reads every second word of `owner`, so that now begins with a cluster id of zeros.
Either file alone keeps it out, and a running node writes a lost one again within 10 s.
