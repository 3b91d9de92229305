# A migration that was repeated after a forcing got the same fresh UIDVALIDITYs

**Found by** the developer, while looking for a way to keep values from falling after a restore.

**How it showed.** A source's value was above the account's count. A forcing or restore undid the migration, and it was run again. Its folders got the source's value plus one, plus two and so on,
as other folders had in the timeline that was given up.

**Cause.** The count went on from the source's value, which is the same in every timeline. That wiped out what the timeline had added.

**Fix.** The count goes on from the source's value plus what the timeline adds. So each repetition shows higher values than all before it.

**Cost.** Such an account's values are some 260 million higher.

**Test.** `a_migration_that_is_repeated_after_each_forcing_gets_higher_values_each_time`.

## Values that still fall

Until the migration is repeated, such an account shows a lower, different value. So do [two cases across an upgrade](restore-across-the-upgrade-lowered-a-uidvalidity.md) and [two across a growth](moved-account-was-lifted-twice.md).
Two restores of one state are also only one value apart for every 8 s between them, so a folder that was made in the first can be above the second's. These options were worked through, and none was built.

| Option | Fault |
|---|---|
| One highest value for each database, in the archive or etcd | Every account must then be raised by the distance to it. One source with 3.2 billion would add 1.4 billion to all, and its own folders would wrap around and fall |
| A highest value for each address, in etcd | A restore makes a new cluster without that etcd, and a forcing may follow its loss |
| A restore reads the archive's latest state too, and raises each account that was higher there | It doubles each restore, and needs the part of the archive that the operator is going back from. It misses what was never uploaded, and every forcing |
| Each restore begins a whole timeline above the last | There are about 500, and each rehearsal would use one |

Where the only record of the higher value is what the operator gives up, no design can know it. `a_forcing_that_undoes_a_migration_with_a_far_higher_value_raises_it` is expected to fail.
