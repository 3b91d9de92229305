# CREATE gave another folder's MAILBOXID

**Found by** reading.

**How it showed.** If another session deleted the new folder and made one of that name at once, CREATE's `OK` had the second one's MAILBOXID.

**Cause.** The session asked for the id by name, after the change.

**Fix.** From level 5 on the change's own answer and its receipt have the folder's number and salt.

**Cost.** None. CREATE takes one query less. Until `upgrade finish` the race stays.

**Test.** `a_repeated_create_names_its_own_folder_though_another_has_its_name_by_now`.
