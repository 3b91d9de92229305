# A migration that was repeated after a forcing got the same fresh UIDVALIDITYs

**Found by** the developer, while looking for a way to keep values from falling after a restore.

**How it showed.** A source's value was above the account's count. A forcing or restore undid the migration, and it was run again. Its folders got the source's value plus one, plus two and so on,
as other folders had in the timeline that was given up.

**Cause.** The count went on from the source's value, which is the same in every timeline. That wiped out what the timeline had added.

**Fix.** The count goes on from the source's value plus what the timeline adds. So each repetition shows higher values than all before it.

**Cost.** Such an account's values are some 260 million higher.

**Test.** `a_migration_that_is_repeated_after_each_forcing_gets_higher_values_each_time`.

## Values that fell

Until the migration was repeated, such an account showed a lower, different value. So did [two cases across an upgrade](restore-across-the-upgrade-lowered-a-uidvalidity.md) and [two across a growth](moved-account-was-lifted-twice.md).
The developer found a plainer case while fixing those: a folder with a low migrated value is deleted and made again, and a restore brings the first one back.

**Fix.** [A mark outside the database](../validity-marks.md). We had rejected that, since shifting every account up to it wraps some around. Renumbering does not.

Two restores of one state were also only one value apart for every 8 s between them, so a folder that was made in the first could be above the second's.
A restore now begins 65,536 values above the last one that the archive has reserved. That uses up six days' worth of epochs each time, so it stops 512 restores ahead of the clock. It also covers a clock that went back.

**Tests.** `test_validity_marks`, `a_forcing_that_undoes_a_migration_with_a_far_higher_value_raises_it`.
