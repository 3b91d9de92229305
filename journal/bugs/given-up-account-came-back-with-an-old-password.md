# A given-up account came back with an old password

**Found by** attacking [`give-up-accounts`](nothing-gave-up-a-lost-list-of-accounts.md). An account was deleted and restored, got a new password, and was then given up.
`user restore` made it again with the password and app passwords from before its deletion, and without any later suspension.

**Cause.** The graveyard kept them after the first restore. Only a deletion brought them up to date, and giving up is none.

**Fix** (`model/former.rs`). A restore takes them out. The next one, without a deletion between, makes the account suspended and without a password.

**Test.** `a_given_up_account_is_not_restored_with_the_password_of_an_earlier_deletion`. **Cost.** None.
