# An earlier release left no record of the folders that it deleted

**Found by** running this release on a data folder of the last. That had migrated a folder, given out UIDs in it, and deleted it. The next pass
filled it under the same UIDVALIDITY, with a lower UIDNEXT. And a rename onto a name that it had deleted lowered that name's value.

**Cause.** An account without a record of its past counted as having none.

**Fix.** Each deletion and transfer now makes that record. So if there is none, but ids are missing among the folders or a transfer has filled the INBOX,
an earlier release was at work, and the sources' values are doubtful (`Past::unrecorded`).

**Test.** `a_folder_that_an_earlier_release_deleted_or_renamed_does_not_get_its_validity_back`.

**Cost.** In such an account, a folder that is copied afresh gets a new UIDVALIDITY, unless `--never-served` is given. No format changed.

**What can't be known.** Which names an earlier release freed. A rename to one of them must raise the value, and a rename to any other must keep it
(`a_rename_onto_a_name_that_an_earlier_release_freed_raises_its_validity`).

**Wrong guesses.** Raising it at each old folder's first rename, where ids are missing. On the same data folder that made a plain rename to a new
name cost a download, as it would in nearly every older account, and it still missed the names that renames had freed.
