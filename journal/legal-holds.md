# Legal holds

A provider that gets a preservation order must keep what the user deletes, without the user noticing. The archive does not do that: it is pruned by age for all accounts alike.

## Where the mail goes

| option | for | against |
|---|---|---|
| A folder that no session lists | A MOVE does the work | Every listing, count and invariant needs an exception. A folder holds a million messages, and forgets where each came from |
| A list of its own | Clean | A second copy of listing, reading, salvage, giving up, moving and putting back |
| **The list of [hidden mail](hidden-mail.md)** | All of those exist, and are tested | Whoever puts hidden mail back must tell the two kinds apart |

Only the last was built. A kept entry has the highest due time in its key, which tells it from a migration's without changing any type that goes over a link.
The hold is a field of the listing. Every change reads that anyway, so an account without one pays nothing, and a quarantined mailbox can be put on hold.

A long change decides once whether it keeps, and saves its folder's name. Asking at each step would keep half of an expunge, and a deleted folder has no name by then.

A release destroys nothing for 30 days, so that releasing the wrong address can be undone.

## Cost

Removing a whole folder of 600-byte messages, with a cold cache (`a_sweep_costs_the_same_at_any_size…` in `mail`):

| messages | without a hold | with one |
|--:|---|---|
| 10 | 1 transaction, 7 KB of log | 1 transaction, 1 KB |
| 10,000 | 11 transactions, 285 KB | 14 transactions, 994 KB |

It was not timed beside Dovecot's `lazy_expunge`.

## What reading the other users of that list showed

- `user unhide`, `user restore` and `database put-back` would all have shown the user what they had deleted. They now pass over kept mail, or return it to the hold.
- An account that is being moved has a blank listing at its target, and so no hold. The expiry of hidden mail now leaves such an account alone.

## Not built

A copy of the holds in etcd would outlive a forcing. It would not outlive a restore, which makes a new cluster, and every node would save every held address. So a hold is undone
like any other change, `put-back` says so, and expiry and [`user delete`](bugs/four-gaps-in-holds-expiry-and-ids.md) wait until the accounts are confirmed.
