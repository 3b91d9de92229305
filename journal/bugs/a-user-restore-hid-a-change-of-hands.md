# `user restore` hid a change of hands from the list of undone orders

**Found by** the tester of the wait after a forcing, before it was released.

**What broke.** An address went back to its first holder by `user delete` and `user restore`, and a forcing undid both. The list was empty, and the deleted holder read the other's mail.
And an account that had been added again and filled with `--same-owner` was listed as another person's, to be deleted.

**Cause.** The restore lifted the note of the address's deletion, whichever account that was for, and noted no holder.

**Fix.** It notes the account that it fills and the one whose mail that gets (`Holder::Revived`). If the forced database has neither, confirming is refused.
The list then prints no command, since that account may be the same person's through several restores.

**Cost.** One write to etcd for such a restore.

**Still open.** A cluster's restore compares accounts and reads no notes, so it still takes `--same-owner` for a change of hands.

**Tests.** `UserRestores` in `test_undone_user_restores`.
