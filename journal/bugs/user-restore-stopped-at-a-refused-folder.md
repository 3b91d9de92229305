# `user restore` stopped at a folder that was refused for good

**Found by** reading.

**How it showed.** In an account at its limit of folders, one that could not be made again ended each run. Later folders got no mail back, although they existed.

**Cause.** Only an empty folder's refusal was passed over. `put-back` passed over none.

**Fix.** Both commands name a folder or message that meets a limit, go on with the others, and do not exit with 0. A refusal of the whole account, such as its quota, still ends the run.

**Cost.** None.

**Test.** `test_a_folder_that_is_refused_for_good_holds_back_no_later_one`.

**Again,** for mail of the outbox, hidden mail and what a hold had kept. The tester of this fix found that by reading. All four kinds now pass through `user_restore::refused`
(`test_hidden_mail_whose_folder_is_over_a_limit_is_named_and_holds_back_no_other`).
