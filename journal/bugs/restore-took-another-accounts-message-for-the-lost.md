# A restore took another account's message for the lost one

**Found by** the tester of the fixes to restores. After one account was deleted and another was renamed to it, `user restore --same-owner` put back nothing and exited with 0.

**Cause.** A message counted as present if its folder id, UID, date and size matched. Folder ids repeat across databases.

**Fix.** Between two accounts, `user restore` and `database put-back` go by dates and contents alone.

**Cost.** Messages of equal date and size are read on both sides.

**Test.** `test_a_message_of_the_same_place_date_and_size_in_another_account_is_not_the_lost_one`.
