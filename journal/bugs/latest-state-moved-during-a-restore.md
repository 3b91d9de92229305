# "The latest" moved while a restore ran

**Fault.** Without `--at`, each database was restored to whatever its archive had when its turn came. If the archived cluster was growing, a source
that was read late had deleted accounts, and their target was read too early, or not at all.

| Option | Outcome |
|---|---|
| Take the present time for `--at` | A slow clock would drop mail in silence, and a dead cluster's log in doubt would be left out |
| Read sources before targets | A fleet would restore in stages, and still miss a database that is added meanwhile |
| **Note where each database's archive ends, at the start** | Built. No clock takes part |

The ends are not listed at one moment. But a source forgets accounts only after their target has archived them. So a target that is behind
its source's table is listed again, until none is. The first databases are listed before the databases are counted, since a target is in the archive before it gets a slot.

**Cost.** Four listings a database before the restore begins. Mail that is archived after that is left out.

**Test.** `test_a_restore_has_the_accounts_that_move_while_it_runs`, which failed before. No test makes a target fall behind between two listings.

## The same with `--at`

A time seemed to need no ends. But until the archive is complete up to it, what it has for that time still changes. On real nodes, a plan that was
made before a growth restored a source that had given its accounts away, and no target. `user list` then said "try again".

| Option | Outcome |
|---|---|
| Refuse a time that the archive has not reached | A dead cluster's archive never reaches it |
| Pin every end, as for the latest | A target that is behind for its clock's sake would be listed again for as long as it takes mail |
| **Wait for the marks, until 10 s after that time. Then pin the databases whose mark is not past it** | Built. A time in the past is restored as before. The clock only bounds the wait |

A replay that stops at a pinned end before its time counts as one whose archive ends there: it says so, and beyond 10 s it needs `--accept-data-loss`.

**Test.** `test_so_has_one_to_a_time_that_the_archive_had_not_reached`, which failed before.
