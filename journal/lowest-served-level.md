# The lowest level that is served

## The problem

Release 0.4.0 could write any format level from 2 to 5. Each fix that needed a new record or call therefore had two paths, and the old path still had the bug.
A cluster that never ran `candor upgrade finish` kept those bugs without a sign: POP3's QUIT could flag a racing copy, and nodes saved no commit positions.
There were about 60 constants for levels, and their checks were spread over ten crates. Every new fix had to be thought through at four levels.

## The decision

This release serves mail only at level 5 or above. It keeps every reader, and has no writer below level 5.

- One gate in `host` holds clients' calls back until the node has heard of level 5.
- The first node that is up takes the same steps as `upgrade finish`, but only to level 5. Those steps need the databases online, since they survey the UIDVALIDITYs that were shown.
- A database that is below its cluster, after a forcing or a restore, is raised with its next change, as before.

## The options

Nothing here was timed. The choice was about which states can exist.

| option | outcome |
|---|---|
| Raise the level when the data folder is claimed, before any port opens | This was the first plan. It fails because the level in a folder is reported to etcd as the cluster's. The cluster would reach level 5 without the survey, and a later forcing could lower a UIDVALIDITY |
| Let no database take any change while the cluster is below level 5, so that 0.3.0 could take it back | Built, and removed. A grown cluster then never started: its databases are online only once they have settled their slots, which is a change. So the way back ends at 0.4.0 from the first start |
| Refuse all data below level 5 | The simplest, but old archives could no longer be restored with this binary |
| Raise straight to level 6 | One step fewer, but the operator would lose the way back to 0.4.0 without having said so |
| Finish the upgrade of a running 0.4.0 cluster when the first new node joins | Safe while all nodes are up. But a cluster often stays unfinished because a node is dead, and the new node would then hold up the databases that it leads. So that node exits, and names the step |
| Raise without waiting for all nodes | A node that looks down may run 0.3.0, which cannot link to this release and may still be serving. So the rule of `upgrade finish` stays |

## What it costs

A cluster below level 5 serves nothing while one node is down or one database waits. Before, it served the other databases. It can go back to 0.4.0 to be mended there.

The tests can no longer make old records by running at an old level. Real old data comes from the fixtures. For the model's comparison, `testing::aging` turns folders back into their form without runs of flags.

## Found on the way

Each rise of the level began a conversion walk through all accounts. The step from 5 to 6 has nothing to convert, so now only a database below level 5 begins one.
