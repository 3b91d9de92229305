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
