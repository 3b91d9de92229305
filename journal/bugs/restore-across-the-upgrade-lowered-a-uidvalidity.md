# A restore across `upgrade finish` lowered a UIDVALIDITY

**Fault.** Without a stamp, an account of level 1 shows a new timeline's epoch, which was near the clock. With the stamp that
`upgrade finish` gives it, it shows its id plus an eighth of that epoch. So a restore to after the finish showed 1,913,024,288, and a
second one, to before it, 1,704,194,364. No clock was wrong. Found by reading.

**Constraint.** The rule without a stamp can't change: the earlier release follows it, and may serve the same data until the finish.

**Options.** Only the last was built.

| Option | Fault |
|---|---|
| Stamp only accounts that are ahead of the clock | It trusts the clock at the finish. An account whose deletion is undone falls below its successor |
| Choose higher epochs, and nothing else | A restore to before the finish rises, but a later one to after it falls |
| Show the higher of the two rules, and nothing else | The stamped rule is the higher one for seven years |
| Both | A first forcing adds about 257 million, not 225 |

**Fix.** A new timeline's epoch is free to choose, and no value that is shown depends on it yet. It is now at least 8/7 of the time, so it
is above any past time plus an eighth of itself. A stamped account of level 1 shows the higher of the two rules. Under right clocks that
is the old rule, on both sides of the finish. For an account that a fast clock added it is the stamped one. Later accounts of the address
inherit this, or they would fall below a predecessor that a restore had brought back for a while.

**Tests.** `restores_to_either_side_of_the_upgrade_raise_the_uid_validity` and
`restores_to_either_side_of_an_old_accounts_deletion_raise_the_uid_validity`. Both failed before.

**Two more cases** needed [a mark outside the database](../validity-marks.md), which the finish now leaves. Their tests are `the_upgrades_mark_covers_a_clock_that_was_decades_ahead` and `any_mark_raises_an_account_above_a_predecessor_of_level_1`.

- An account that a clock over eight years ahead added goes back to before the finish. The bound was 48 days.
- An address was deleted and added again before the finish. One restore shows its old account, and a later one the new.

**Found beside it.** [A moved account was lifted twice](moved-account-was-lifted-twice.md).
