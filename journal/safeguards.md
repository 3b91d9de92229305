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

## A node that has restarted

A forcing doubted only a node whose copy was empty. One that returned with an old disk had forgotten the orders that it had saved, and its answer still counted.

| option | verdict |
|---|---|
| No order without etcd | It would delete the saving on nodes. But the intruder then stays in during the outage, and after the forcing too, so nobody is safer |
| All logins wait after every forcing | Shuts out 12,500 users in a fleet in which 145 nodes know better |
| A restarted node first asks the others | After a power cut no node has anybody to ask |
| **A node's word counts from the first commit that its process has seen** | Built. It replaces the rule for empty copies. The others were only reasoned about |

Each process asks each database for its commit once. A forcing takes the commit from which enough nodes remember, and marks the list as incomplete up to there, with the mark that an outage of etcd leaves too.
A node may restart between an order's saving and its commit, so the note is saved on a majority once more before the operator hears that the order is in force.
The built-in coordinator runs as long as its nodes do. No order is saved in its place, so `candor dev` has no such doubt.

An incomplete list may also lack a rename, and mail then went to a name's earlier owner. Now all of that database's mail waits, if the cluster has ever had a rename.
Asking the other databases for their accounts' names would settle most cases sooner, but not a rename within one database.

**The price.** Among three nodes nearly every forcing now needs `confirm-accounts` before anybody logs in. A fleet pays one call for each database at each start of a node, which was not timed.

## The rules as pure functions

The decisions were spread over tasks in `host` and handlers of the admin API, which no simulation reached. They are now in `candor_cluster`'s `order_rules`, and the tasks only gather facts.
Its simulation runs three to six nodes through crashes, old and empty disks, outages and restores of etcd, failovers, forcings and confirmations, one write at a time. No order that was in force may be undone unseen.
It shows that each of five rules is needed, by leaving it out. In 209 of 1,500 runs an undone order was known by name while other accounts went on, so the rules do not pass by making everybody wait. Another 15,000 seeds found nothing.

**It found a bug in its first run** (seed 140). A mark says that orders up to a commit may lack a note. A confirmation removed the marks that the log did not reach, but those also stood for earlier orders, which the log still had.
A second forcing that went back further undid them unseen. A confirmation now leaves a mark of its own.

It does not cover restores from the archive, growth, or the tasks' own order of calls. `unnoted-orders`, the handing over of notes and `undone-orders` stay, since level 5 needs them.

## Scripts and withdrawals

A restore undid `user script off` unseen, and a restore or a forcing so undid a withdrawal. Both are now orders like the others.

| how a withdrawal is noted | verdict |
|---|---|
| A note for each account | Only those accounts would wait. But each costs two writes to etcd, and 65 recipients in a database overflow its list, which then names no order to repeat |
| One note for the cluster | It needs a commit in every database, and a second kind of record |
| **One note in each database that has the message** | Built. All logins of that database wait, and confirming withdraws it again, which destroys nothing |

The others were only reasoned about. A withdrawal that misses an account leaves its order open in that database, so a repeat that fails opens no login.
It costs three writes to etcd for each database, and a wait for the archive. Notes of different databases are now saved 16 at a time.

**What a restore compares.** Suspensions also stop an outbox, and an owner can activate a script again, so neither that count nor the active script shows a `script off`. The listing now counts them.
Reading each mailbox in the archive for withdrawn mail would add several reads an account. So the listing also has a digest of the account's withdrawals, and a mailbox is read only if that differs.
A withdrawal counts as undone even if the message came after the restored time. Telling that would take a search of the restored database, to save a wait that ends with the same confirmation.

## A restore for `candor dev`

It can undo an order that got 503 because the archive was away. In one history the archive is flushed and the cluster is lost. In the other the archive is flushed and cut off, an account is locked out, and the cluster is lost. The restore reads the same bytes.

- In the first, `candor dev` must serve the restored mail at once: that is the documented meaning of `candor restore` without hosts. So it cannot wait in the second.
- Refusing the order while the archive is away changes nothing at that login, which succeeds all the same. It only lets the person in before the restore too.

An [earlier check](limits-and-operators-checked.md#the-rows-of-the-fault-model) refused this argument, since a restore for real hosts makes all logins wait. But that restore has never promised otherwise.
[A later check](rows-and-rules-checked.md#the-rows-of-the-fault-model) refused it again, and the row is a known issue.
It stays one because release 0.4.0 documents that only a restore onto real hosts makes all logins wait, and that the `--users` of `candor dev` wait only for a known order. Closing it breaks that for every such restore.

The deletion of a former name was listed with it, and is different: refusing it harms nobody. It now waits for the archive.
