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

## Saving an order first

A note was made after its order, since it names the order's commit. So an order could be in force with no note anywhere but on the nodes that a forcing then lost. A rename had no note at all.

From level 6 an order is first saved as *begun*, in etcd or else on a majority of the nodes. Its note replaces that entry afterwards. A forcing reads etcd and asks all nodes, and takes each entry that is still open for undone.

| where an order may be saved | verdict |
|---|---|
| Only in etcd | No lockout while etcd is away |
| In etcd, or on all three nodes of the database | A forcing needs only one of them. But no lockout while etcd and any one node are away |
| **In etcd, or on a majority** | Built. If the nodes that do not answer the forcing are a majority, all logins wait |

The others were only reasoned about. A node with an empty copy does not count as answering. So the usual forcing among three nodes, with one old copy and one empty, now makes all logins wait for `confirm-accounts`.
To the one node that is left, that looks just like two nodes that lost it and etcd, took a lockout, and were lost themselves. `test_orders_saved_first` does exactly that.

The lockout still gets 503 while etcd is away. A majority can lose its files unseen, as when disks come back old, and a confirmed order should not rest on that.

**Renames.** Each of the two writes is saved for its own database. `confirm-accounts` repeats an undone one, but deletes no earlier owner of the name. Until the operator does, mail for that name waits.

**Cost.** One more call to the database, and one more write to etcd, for each order. Orders that come together share that write. It was not timed.

## What is left

A restore for `candor dev` can undo an order that got 503 because the archive was away. The archive is then the same as that of a cluster which was lost a moment before the order.
So either each such restore makes all logins wait, or no lockout works while the archive is away. The first is what real hosts get. `candor dev` is documented to serve a restored folder at once, and the second would let an outage of the archive keep an intruder in.
A later check found that this argument [does not hold](limits-and-operators-checked.md#the-rows-of-the-fault-model).
