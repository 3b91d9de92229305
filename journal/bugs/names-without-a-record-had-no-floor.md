# A login name whose holder had left no record had no floor

**Found by** reading.

**How it showed.** A forcing undid an account. An account of another database was renamed to its address, and showed the same UIDVALIDITY for other mail.
So could an account that was added under a name which 0.3.0 had freed. Databases begin their counts within seconds of each other, so equal values are likely.

**Cause.** [A name's floor](a-name-that-changed-hands-reused-uids.md) rested on a record of its last holder.

**Fix.** In a database that was ever forced or restored, or has slots from one, every name has a floor. It lies half way between what the timeline before can have begun with and what this one begins with.
Accounts that went through the same restore are most often above that, and keep their values. And a database's first new account at level 5 begins 4,160 higher, clear of the other databases' old accounts.

**Cost.** A rename to an address of such a database renumbers the folders that are below the floor, even if nobody has had the name. Apps download those again.

**Two cases were left at first,** since their fix costs downloads. Freeing one name under 0.3.0 left the same bytes as freeing another, and so does an account that every disk forgets. So every name must count as used.

- `upgrade finish` looks for accounts that were renamed twice or deleted, and [marks](../validity-marks.md) their highest value. That is then the floor of every name, and new accounts begin above it.
- In a database that has ever skipped UIDs, every name's floor is the count for new accounts, with its skips.

In such clusters a rename renumbers the folders of an older account.

**What no design can avoid.** See [forgotten folders](forgotten-folders-ids-came-again.md) for over 128 of those.

**Tests.** `a_name_whose_account_a_forcing_undid_has_a_floor`, `a_new_account_is_above_one_of_another_database_that_gave_up_its_name_at_level_4`,
`a_name_that_may_have_been_freed_at_level_4_has_a_floor`, `a_name_whose_account_every_disk_forgot_has_a_floor`, `test_validity_marks.Upgraded`.

## A restart is no sign of a holder

The floor after a skip was a mistake. Every restart of all nodes skips, so from then on each rename changed all UIDVALIDITYs, even to a name that nobody ever had. It has been removed.

The case that it covered needs an account whose creation is confirmed, whose mail an app sees, and of which then no disk, node or etcd has a trace. With any trace the database waits, and the forcing gives every name a floor.
Take that run, and one in which the account was never made. Both leave the same bytes everywhere. In the second a rename must keep its values, so it keeps them in the first.
Saving each creation in further places only moves the argument to those places. A later check found that this argument [does not hold](../limits-and-operators-checked.md#the-rows-of-the-fault-model).

`a_name_whose_account_every_disk_forgot_has_a_floor` is now expected to fail, beside `a_skip_gives_no_floor_to_a_name_that_nobody_has_had`.
