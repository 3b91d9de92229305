# `user restore` left out folders with no mail to put back

**What broke.** A deleted folder was not made again if it had been empty, or its mail had only been moved. **Found by** the tester of the operator's tools.

**Cause.** The restore skipped each folder from which nothing was gone.

**Fix** (`admin/user_restore`). It makes every folder that is gone. An empty one that is refused is named, and holds up no mail.

**Test.** `test_a_user_gets_back_a_folder_that_has_no_mail_to_put_back`.

**Cost.** A folder that the user had removed on purpose comes back, empty.

**Beside it.** In a cluster that `candor restore` made, `user restore` refuses earlier times, since it reads only the cluster's own history.
It gave no wrong mailbox, but said that the archive had nothing from then. Now it says where to look.

**What the fix missed.** Found by the tester of the latest fixes.

- Near the limit on folders, the empty ones took the last places, and no mail came back. Now those with mail, and their parents, come first.
  Test: `folders_with_mail_and_their_parents_are_made_before_empty_ones`.
- A `\Trash` that the user had replaced came back as a second one. Now a folder does not get back a use that another has gained since, unless the account had been deleted.
  Test: `a_folder_does_not_get_back_a_use_that_another_has_now`.
- At first that dropped all of a folder's uses if one was shared, even if it always had been, as by Dovecot's "Sent" and "Sent Messages". Found by the tester of the last fixes.
  Test: `a_folder_gets_back_a_use_that_another_had_all_along`.
- It also took a use that had passed to another folder by its usual name for the user's choice. Found by the tester who attacked that fix.
  Test: `a_folder_gets_back_a_use_that_another_has_taken_over_by_its_name_alone`.
- **Open.** If a restored folder is renamed, a second run makes it again, empty. It has a new id, and nothing records what it was made for, so it looks like any
  new folder. No mail is doubled. Test: `test_a_second_restore_does_not_make_a_renamed_folder_again`, expected to fail.
