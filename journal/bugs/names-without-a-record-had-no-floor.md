# A login name whose holder had left no record had no floor

**Found by** reading.

**How it showed.** A forcing undid an account. An account of another database was renamed to its address, and showed the same UIDVALIDITY for other mail.
So could an account that was added under a name which 0.3.0 had freed. Databases begin their counts within seconds of each other, so equal values are likely.

**Cause.** [A name's floor](a-name-that-changed-hands-reused-uids.md) rested on a record of its last holder.

**Fix.** In a database that was ever forced or restored, or has slots from one, every name has a floor. It lies half way between what the timeline before can have begun with and what this one begins with.
Accounts that went through the same restore are most often above that, and keep their values. And a database's first new account at level 5 begins 4,160 higher, clear of the other databases' old accounts.

**Cost.** A rename to an address of such a database renumbers the folders that are below the floor, even if nobody has had the name. Apps download those again.

**What is left.** An account from before the upgrade that is *renamed* to a name which 0.3.0 freed keeps its values. Freeing one name left the same bytes as freeing another, so no design can tell which it was.
Only renumbering at every rename in every upgraded cluster would be safe, and that breaks the promise that a rename keeps them. An operator who knows the name adds and deletes an account there first, which gives it a floor.
The same holds for a name whose account every disk has forgotten.

**Tests.** `a_name_whose_account_a_forcing_undid_has_a_floor`, `a_new_account_is_above_one_of_another_database_that_gave_up_its_name_at_level_4`.
`a_name_that_may_have_been_freed_at_level_4_has_a_floor` is expected to fail.
