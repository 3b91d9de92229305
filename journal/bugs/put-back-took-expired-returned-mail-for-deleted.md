# `put-back` took mail for deleted that had expired after its return

**Found by** the tester of the fixes to `put-back`, from reading. A test then showed it.

**How it showed.** A run put a message back. It expired there, and the user deleted that folder and made another of its name. The next run left the message out as deleted, and exited with 0.

**Cause.** The note said only that the message had been put back. The folder to ask about expiry was found by its name.

**Fix.** The note holds the id of the folder that took the message. The message counts as deleted only if that very folder still exists and cannot have lost mail to expiry, or if it could expire in the copy too. Otherwise it is undecided.

**Cost.** The note's value grows by up to 9 bytes. A note from a build before this fix has no folder, so its message is undecided.

**Test.** `test_mail_that_expired_after_its_return_is_undecided_though_the_folders_name_is_used_again`.
