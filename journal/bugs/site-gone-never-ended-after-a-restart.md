# `site gone --wait` never ended once a remaining node had restarted

**Found by** the tester of the core. The command printed "Still offline: 2 databases", and then nothing, with or without `--accept-data-loss`.

**Cause.** It forced only once every offline database was down to one copy. A restarted node also leaves databases that rightly wait with two, since their active was in the lost site. The tests had one database.

**Fix** (`cli::sites`). A database with two copies counts as stuck once it has waited for 5 s for one reason. If nothing changes for a minute and no order would help, the command ends and says so.

**Test.** `test_the_command_also_forces_databases_whose_two_copies_prove_nothing`. The end after a minute has none.
