# A name that was given up still led commands to the account

**Found by** the tester of access guards.

**How it showed.** Ann was renamed to bob@ by mistake, and back. `candor migrate bob@` then put Bob's mail into Ann's account, and exited with 0.

**Cause.** `Admin::first_address` followed every alias that a rename had ever claimed. Migrations, exports, salvage, `unhide`, `hold show`, the history and the list of app passwords all use it.

**Fix.** For a living account it follows only the present name. **Cost.** None.

**Test.** `test_no_command_takes_a_name_that_was_given_up_for_the_account`.
