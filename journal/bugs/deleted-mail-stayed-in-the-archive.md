# Deleted mail stayed in the archive without bound

**Found by** the tester of the archive.

**What broke.** 124 days after `user delete`, all of the account's mail was still in a pack. And a killed uploader's half-written file was never removed.

**Cause.** A pack stayed in use while half of it was live. No listing shows a folder's unfinished files.

**Fix.** A pack that is older than `keep_days` and has an outdated page is replaced, also in an idle database. Pruning removes unfinished files too.

**Cost.** Up to one more upload of each database in every `keep_days`. Deleted mail may stay for about twice that time. Replacing such packs after a week would shorten that,
but would about double the archive's size (calculated).

**Test.** `an_idle_database_replaces_an_old_pack_that_has_one_outdated_page`, `what_a_killed_uploader_left_in_a_folder_is_removed`.
