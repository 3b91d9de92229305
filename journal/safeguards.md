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

## Restores

A restored cluster has a new etcd. With `--at`, each database's first node marks the notes as incomplete before it restores, so all logins wait.
`candor restore --dir` does not: it exists to look at the past on one machine, and `candor dev` must serve that mail.

## What is left

An order is not held up by etcd, since locking out an intruder must always work. Its note waits in the node's memory. So a forcing still undoes an order unseen if that node
died before etcd returned, if etcd was wiped or went back, or below level 5. A restore to the latest time undoes those that the archive never got.
