# An earlier release left no record of the folders that it deleted

**Found by** running this release on a data folder of the last. That had migrated a folder, given out UIDs in it, and deleted it. The next pass
filled it under the same UIDVALIDITY, with a lower UIDNEXT. And a rename onto a name that it had deleted lowered that name's value.

**Cause.** An account without a record of its past counted as having none.

**Fix.** Each deletion and transfer now makes that record. So if there is none, but ids are missing among the folders or a transfer has filled the INBOX,
an earlier release was at work, and the sources' values are doubtful (`Past::unrecorded`). With missing ids, any name may have had any value up to the last id.

**Tests.** `a_folder_that_an_earlier_release_deleted_or_renamed_does_not_get_its_validity_back`,
`a_rename_onto_a_name_that_an_earlier_release_deleted_raises_its_validity`.

**Cost.** In such an account, a folder that is copied afresh gets a new UIDVALIDITY, unless `--never-served` is given. With missing ids, so does each old
folder at its first rename. A source's value above the account's own leaves ids missing too. No format changed.

**What can't be known.** An earlier release's rename leaves the same records as if the folder had been made under its present name. In the one account a
rename to the old name must raise the value, and in the other it must keep it. Raising both would cost a download at the first rename of every older folder.
