# A rename to a name that was never used changed the UIDVALIDITY

**What broke.** `CREATE Old`, `CREATE Parent`, `RENAME Parent Other`, `RENAME Old Parent/New` gave the folder a new UIDVALIDITY, so mail apps fetched it again.
So did any rename of an old folder after 128 deletions and renames. **Found** by the check of the promises. 509fc70 kept the value.

**Cause.** [The fix for falling values](rename-lowered-a-uidvalidity.md) kept one small record. A rename stood for every name under the old one, and what no longer fitted stood for all names.

**Fix.** Each name that a folder leaves gets a key, with the highest value that it has had. Only names beyond the first 4,096 go into the small record.

**Tests.** `a_folder_keeps_its_validity_under_a_name_that_was_never_used`, `no_name_falls_after_more_of_them_than_are_remembered`. The plain model now allows a rise only if that very name has had a higher value.

**Cost.** About 20 bytes a name, so up to some ten pages an account. A deletion or rename writes one more key for each folder.

**Beyond 4,096 names** each now gets its key too, from level 5 on (`a_folder_keeps_its_validity_however_many_other_names_were_used`). A client can use names without end, so the quota bounds them, at 16,384 names for each MiB.
Past that, and on a full disk, names share keys. That errs towards a download, since a value that falls can hide mail.
