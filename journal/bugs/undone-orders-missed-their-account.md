# An undone order missed an account that came back another way

**Found by** the tester of recovery.

| how it showed, after a forcing | cause | fix |
|---|---|---|
| A repeated `user restore` or `user import` brought a replaced password back | An account that was made in the new timeline was taken to have no old password | Every order binds its address, whenever the account was made |
| A suspended and deleted account was deleted again, and `user restore` brought it back open | The deletion's note replaced the suspension's | Both stay. Deleting an account that lacks an order suspends it first |
| The forcing undid a growth, and the moved accounts lost their orders | The notes lay with the new database, and the accounts were back in the old | A forcing first copies the notes that it undoes to each partner that waits or is in doubt |
| A renamed account was added anew under its name, and was not suspended | A note had only the first address | It has the name too, and a forcing copies it to that name's database |

From reading: an account that came back from its source to a forced database kept its own first timeline, so its login skipped the check. The check now goes by the database's epoch.

**Cost.** An account that is added anew with another password still waits for `user passwd`, or is suspended by the confirmation. `user delete` needs etcd while the database is in doubt.

**Tests.** `test_orders_bind_addresses`.
