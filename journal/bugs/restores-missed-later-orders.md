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

## What is left

- A restore without `--at` does not compare other histories, and none compares those that began before the restored one.
- In a history that parted earlier, an order from before its oldest page set is not seen.
- Of two passwords on both sides of a forcing, either may be the later. That login waits, but confirming does not suspend the account.

Tests: `test_orders_in_other_logs`. Each failed before.
