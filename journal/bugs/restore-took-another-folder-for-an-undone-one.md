# A restore took another folder for an undone one

A forced activation undid "Contracts", and the user created "Rubbish". `user restore --at` put the contracts there. **Found by** the tester of the operator's tools.

**Cause.** A folder of the same id counted as the same one, renamed. A new timeline hands out the undone ids again. [The fix for accounts](undone-owner-had-the-next-ones-id.md) missed this.

**Fix** (`find_again`). Across timelines the id counts only if the folder still has one of its messages, under the same UID. Otherwise the name does.

**Test.** `a_folder_that_got_the_id_of_an_undone_one_is_not_taken_for_it`. **Cost.** Across timelines, a renamed folder that has kept no mail is made again under its old name.
