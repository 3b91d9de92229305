# A forcing undid half of a rename

**Found by** the tester of upgrades, by reading. The developer showed it.

**How it showed.** An account's new name lay in another database, and a forcing undid only that record. Neither name logged in, and `user add` made a second account of that name.
`user list` then never ended, since it went on after the last *name* of each page. It now goes by the page's `next`.

**Cause.** Only the account's own database still knew of the name.

**Fix.** Before a database in doubt gives an address away or is confirmed, the node reads every directory, and puts back each name that lacks its record.
One reading serves all databases until a timeline changes. A cluster that has never had a rename skips it.

The other half can be undone too: the account goes back to a name that has been freed since, and that another may have. `confirm-accounts` then repeats the rename to the alias that was claimed last.
If the same forcing undid that alias, no record of the new name is left. `confirm-accounts` used to exit with 0 then, and left an account without a login, listed under a name that might be another's.
Now it refuses, and names each such account, until an operator has renamed it by its first address. To fall back on the first address would be a guess, and would open a login that somebody had closed.

**Not chosen.** A note of each rename in etcd would be bounded, and would not outlast a restore.

**Cost.** In a cluster that has had a rename, those commands need every database to answer. The first rename needs etcd. One account without a name keeps its database in doubt.

**Tests.** `test_half_undone_rename`. For the refusal, `test_an_account_that_is_left_without_a_name_holds_up_the_confirmation`.
