# `user restore` left out folders with no mail to put back

**What broke.** A deleted folder was not made again if it had been empty, or its mail had only been moved. **Found by** the tester of the operator's tools, in session 3.

**Cause.** The restore skipped each folder from which nothing was gone.

**Fix** (`admin/user_restore`). It makes every folder that is gone. An empty one that is refused is named, and holds up no mail.

**Test.** `test_a_user_gets_back_a_folder_that_has_no_mail_to_put_back`.

**Cost.** A folder that the user had removed on purpose comes back, empty.

**Beside it.** In a cluster that `candor restore` made, `user restore` refuses earlier times, since it reads only the cluster's own history.
It gave no wrong mailbox, but said that the archive had nothing from then. Now it says where to look.
