# Orders that a forcing must not undo in silence

A *safeguard* is a new password, a revoked app password, a suspension, a deletion or a legal hold. A forcing gives up the end of a database's log, and any of them with it.

| option | verdict |
|---|---|
| All logins wait until `confirm-accounts` | Simple, but it shuts out 12,500 users for a loss of seconds. And the confirmation lets the old passwords in after all, since nobody knows which they are |
| A key in etcd for each account | Millions of keys, and nothing says when one may go |
| **One key for each database, with its last 64 safeguards** | Bounded. It names the accounts, and knows when it is incomplete |

Only the last was built. None was timed.

A note has the account, the kind of order, and the commit that the order's answer named. It has no secret. The order is undone if the database's log does not
reach that commit in that epoch. Repeating an order replaces its note. For the notes that no longer fit, the last commit stays: if that is undone too, all logins wait.

The account's own count of password changes was considered in place of the commit. But any other order raises it, so a new password would have hidden an undone suspension.

`confirm-accounts` suspends each account that still lacks its order. It can't repeat a new password, and should not repeat a deletion unasked.

## Cost

Each such order takes a read and a write in etcd. A login to an account that has been through a forcing or a restore takes one more call. Until the confirmation it takes
a second, and a read of etcd, and without etcd it waits.

## Knowing that the notes are complete

An order is not held up by etcd, since locking out an intruder must always work. So a note can be missing, and the forcing has to know when.

| option | verdict |
|---|---|
| **Answer 503 to every order while etcd is away** | Leaves no gap. But an ordinary outage fails every change of password, although it took effect |
| **Stamp the record with etcd's generation and raft term** | Any outage of all of etcd raises the term, and a wipe or restore changes the generation. The active then notes its present commit as "older orders may lack a note", and stamps anew. A forcing that finds an old stamp, or none, makes all logins wait |

At first only the second was built. But a hang or a partition raises no term, so now both are: [the bug](bugs/a-forcing-misses-an-order-from-a-hang-of-etcd.md).
A node that cannot save a note hands it to the database's three nodes, which try etcd, and else keep it in memory and on disk. If none saves it, the answer is 503.

It costs one write for each database after each election in etcd. And if etcd's leader dies with the database's nodes, all its logins wait although no order may be lost.

## Restores

A restored cluster has a new etcd, so only the archive can tell.

- An order is confirmed only once the archive has its log. On real hosts all logins also wait unless the archive is complete to within 10 s of now, which covers the orders that got 503.
- Every restore compares each restored account with each other log in the archive: [which, and how](bugs/restores-missed-later-orders.md). `candor restore` leaves the notes in the data folders.
- In a fleet the node that restores a database compares it, and gives etcd the notes before it seals the copies. `candor init` could have done it, but one machine would then read every database's log.

## What is left

An order that got 503 is in force, but a forcing, or a restore for `candor dev`, can undo it unseen. Its answer says so.
