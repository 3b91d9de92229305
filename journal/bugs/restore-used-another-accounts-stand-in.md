# `user restore --same-owner` filed mail in an unrelated folder

**Found by** the tester of recovery.

**Cause.** An account notes which folder a restore has made for which old one, by timeline and id. Ids repeat across databases, so after a rename a note about the account's own folder matched another account's.

**Fix.** Notes about an account of another first address go under a hash of that address and its timeline.

**Cost.** None.

**Test.** `test_a_folder_that_a_restore_made_for_another_account_gets_none_of_the_mail`.
