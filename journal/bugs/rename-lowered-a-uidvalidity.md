# A rename lowered a name's UIDVALIDITY

**Found by** a review: `CREATE older`, `CREATE name`, `DELETE name`, `RENAME older name`. RFC 9051 (2.3.1.1, 6.3.6) wants the value to rise, and
an app that only looks for a higher one keeps the cache of the deleted folder.

**Cause.** A folder kept its UIDVALIDITY for life, and nothing remembered that of a name.

**Fix.** The account notes each deletion and rename with the highest value that left (`model::vacated`). A folder that would lower its new
name's value gets a fresh one. Its id, UIDs and sessions stay.

**Tests.** `a_rename_onto_a_name_that_was_used_raises_its_uid_validity`, `a_rename_to_a_new_name_or_back_keeps_each_uid_validity`. The
comparison with a plain model and the simulator's judge now demand that no name's value falls.

**Cost.** Apps fetch such a folder again. At first that also happened [needlessly](rename-raised-a-uidvalidity-needlessly.md). A trailing field in a raised folder's record, and up to 2 KB an account.

**Wrong guesses.** A key for each name, with no limit: a client could add them without end. One value for the whole account: nearly every rename would cost a download.
