# A forcing can undo half of a rename (open)

**Found by** the tester of upgrades, by reading. The developer showed it.

**How it shows.** An account's new name lies in another database, and a forcing undoes only that record. Neither name logs in, and `confirm-accounts` says nothing of it.
If the operator adds an account of that name, rather than repeat the rename as the manual says, `user list` shows the name twice. The first account keeps its mail, and a rename by its first address mends it.

**Cause.** Only the account's own database still knows of the name.

**Fixed beside it.** `user list` then never ended. It went on after the last *name* of each page, which led to the other account. It now goes by the page's `next`, which is a first address
(`test_the_list_of_accounts_ends_all_the_same`).

**No fix was built** for the rest. Looking for such accounts at `confirm-accounts` would read the directory of every database, for each database that is confirmed.
A note of each rename in etcd, as lockouts have, would let that command put the name back.

**Test.** `test_no_second_account_gets_a_name_whose_record_a_forcing_undid` is expected to fail.
