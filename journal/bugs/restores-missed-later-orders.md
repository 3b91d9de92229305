# Restores missed later orders

The tester of orders found five ways in which a restore undid a lockout or a hold unseen.

| how it showed | cause | fix |
|---|---|---|
| Mail under a hold of a later history was destroyed before `confirm-accounts` | Only the restored history was asked whether it ever had a hold | Later histories are asked too, and any hold that the restore finds counts |
| The next owner of an external address read the first owner's mail | All external accounts have the same hash | Another account at that address counts as a deletion |
| A second `restore --at` let a replaced password in | If it was not clear which history served last, only the restored one was compared | Each later history is compared. If one parted before the restored time, only what it has changed itself counts, so that a rehearsal locks nobody out by what it lacks |
| A restore of a forced, unconfirmed database let a suspended user in | The notes of undone orders were only in the old etcd | The timelines that were given up are compared. On real hosts all logins wait |
| Of over 64 named orders, confirming dropped a few | They shared the limit of a running database's notes | They have a limit of their own, 512. Holds are kept first, and the restore names the orders that do not fit |

It costs one listing for each database, and a read of its accounts in each other log. That was not timed.

Tests: `test_orders_in_other_logs`. Each failed before.

## The gaps which that left

| how it showed | cause | fix |
|---|---|---|
| After a fleet's restore, `confirm-accounts` opened locked-out accounts and named none | Only `candor restore` compared | The node that restores a database runs the same comparison |
| A restore of an unconfirmed restore, or of the latest state of an older history, let a replaced password in | Earlier histories were never compared, and later ones only with `--at` | All are, with their unconfirmed forcings. One is skipped only if it has not changed since the restored cluster was made, and that was confirmed |
| An order from before a history's `archive begin` was missed. Of two passwords on both sides of a forcing, neither counted as the later | A log's own changes were counted from its first page set | They are counted from the record at which the two logs parted. If that has been pruned, or the database was added since, each account that differs waits |
| Beyond 512 orders, confirming opened the accounts | One value in etcd held them all | The rest lie in further values, which only the list and the confirmation read. That takes 64 accounts at a time: one by one, 520 took over a minute on a busy host |
| With `undone-orders` deleted, everybody got in | No file passed for no order | A restore always writes an entry. Any node that has it gives it to the coordinator, and without one all logins wait |
| `candor dev` let in a user who was suspended while the archive was away | The order was confirmed after 10 s without the archive | It gets 503. To let logins wait would do so after every restore of a lost cluster, whose archive looks the same |

**Cost.** While the archive is away or unclaimed, each such order fails, although it takes effect. A restore reads each other history's log twice, and that before the parting once. That was not timed.

Tests: `test_restored_lockouts`, `test_an_order_in_an_outage_of_the_archive_is_confirmed_only_once_it_outlasts_a_restore`.

## Accounts and names from after the restored time

The tester of the operator's tools found these, with `restore --at`.

| how it showed | cause | fix |
|---|---|---|
| A suspended account of a database that was added later logged in once it was added again | Only the restored database's later addresses were listed | So are those of each database that has had slots from it |
| The next holder of a name read the former holder's mail, by LDAP | Names were not compared | A name that no longer leads to its account counts as an undone order, if another has it or the account is external |
| A suspension did not bind the name that its account got later | Notes were made only for first addresses | The name's own database makes one too |

Tests: `test_restored_lockouts.LaterAccountsAndNames`.

A forcing gave a name back in the same way. Deleting a former name now first leaves a note, and so needs etcd: `test_an_account_waits_if_it_gets_a_name_back_that_was_freed`.
