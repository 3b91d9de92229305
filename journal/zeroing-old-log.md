# Zeroing old log

**The problem.** The log has every message's bytes until the ring comes round. In a database without new mail, it never does.

| option | against it |
|---|---|
| The active writes filler until the ring has lapped | No new rule for retention, but a ring's worth of traffic and of archive for each idle database, again and again. Not built |
| Zero only the records of deleted mail | The log is a hash chain, and holes in it count as damage. Not built |
| Zero all log at each checkpoint | Pages would be read back while the controller's cache can still answer, and two lying disks could then lose them. Not built |
| **Each copy zeroes the log that is over an hour old** | A copy that comes back with an older disk is seeded, where the log might have done |

The old log goes by the rule for reusing it (I9), only sooner. Its pages and the map are read back, no page is unconfirmed, and the other two copies and the archive have it.
Log that is still needed stays in the ring, and is not copied to a segment for this. Afterwards the copy is like one that was seeded at that position, so no format changed.

The model of kept log has the zeroing, and loses a page without either of its two conditions. The simulator has it with an age of 3 s, in `kept_log::old_log` and in a third of the stormy runs.
Its checker holds zeroed log to the same rules as reused log.
Six batches of 40 stormy seeds were run once with that age. Two passed. Four stopped at a run that was not quiet in time at its end. In the one that was traced, a large ring was still being zeroed. The regular stormy runs have no zeroing.

A wrong guess: that each passive knows how far the other has got. It hears that only with the next record, so an idle one never zeroed its last log. The active now sends a probe when log grows old.

## Nodes that run only briefly

The age of the noted position counted only while the node ran, and an idle copy saved it every 5 minutes. So a node that never ran that long never zeroed its log.

| option | against it |
|---|---|
| Save the age more often | Any interval leaves some shorter run, and each save is a checkpoint of an idle database. Not built |
| Save it at a clean stop | A node that restarts often is likely to crash. Not built |
| Zero all that is allowed at every start | A rolling upgrade would then discard the log that a lagging copy or a lost page is about to need. Not built |
| **Save the wall-clock time at which the position was noted** | A clock that is wrong at a start can bring one zeroing forward. That is safe, since I9 still guards it |

The time follows the root's other fields, where 0.4.0 does not look. Only a start reads it, so a clock that jumps while the node runs changes nothing.
In a run's first 5 minutes, progress is saved every 8 MiB, and the end of a period at once. A copy needs one checkpoint in its life before any of this works, which takes one run of a minute.
`test_and_if_they_run_for_only_seconds_an_hour` shows it.
