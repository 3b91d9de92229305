# Deliveries waited behind a long RENAME, and for a held `user+folder`

**Found by** the check of the promises.

**How it showed.** All of an account's mail waited while hundreds of folders were renamed. Mail for `user+folder` waited for a long change to that folder, though it could have been saved there.

**Cause.** A RENAME held the whole account. And a delivery found out whether a folder exists by asking for its counts, which a long change hides.

**Fix.** A delivery passes a RENAME unless it is for a name that this takes or gives. From level 5 on, `Query::HasFolder` looks at the name alone.

**Cost.** None.

**What still waits.** Mail that may not fit in the quota once the change has ended: an answer before that would be a guess, which bounces mail or exceeds the quota.
During a long RENAME, also mail whose script asks for the list of folders.

**Tests.** `mail_passes_a_long_rename_unless_it_is_for_one_of_those_names`, `a_delivery_finds_a_folder_that_a_long_change_holds`.
