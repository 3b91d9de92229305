# Aliases and renames

An address picks its slot, and so its database. An alias and its account are therefore most often in two databases, which fail over,
move and are forced apart from each other. No transaction spans two.

## Where an alias is kept

| option | calls at RCPT: account, alias | verdict |
|---|---|---|
| A table in etcd | 1, 1 | Millions of entries on every node, and no archive has them. Nothing keeps an account from taking the name |
| A record at the alias, and a list in the account | 1, 2 | Lists an account's aliases at once. But a forcing of either side makes the two disagree, and the list costs an empty account a page |
| **Only a record at the alias, under the directory's own key** | 1, 2 | One key holds an account or an alias, so never both. Moves, restores, quarantine and the doubt after a forcing cover it already |

Only the last was built. Its price is that listing one account's aliases reads every address.

The record names the account's INBOX and the timeline of its creation. No later account has both. `user restore` makes a new account too,
but notes its descent, so the aliases come back with no write. The delivery names that id again, since the account may be replaced between RCPT and the final dot.

At first the delivery named a login's whole incarnation. The test of a rename during DATA then got `451`, as any new password would have caused.
Now it leaves out the count of password changes.

An account that a forcing undid, and that the operator adds again, has a new id. Its aliases would have bounced mail once the accounts were confirmed.
Whether it is the same person's is not known, so they answer `451` until they are added again.

## One copy

Merging an account and its alias at RCPT loses mail if a script discards what comes through the alias. So recipients are merged only if no script runs.
Otherwise the script runs for each, a filing that an earlier one makes too is dropped, and the later reply depends on the earlier's commit.

`vacation` has no list of aliases to go by, so it looks up the addresses in the header. A flag in the listing spares that to accounts that never had an alias.
`Delivered-To` names the account, so the check for loops needs no lookup at all.

## Renames

Moving the mail to the new name's database would free the old name. It needs a handover of one account under a new key, with receipts, the outbox,
the archive's past and the events all following. That is a second protocol to model, and takes time in proportion to the mail. It was not built.

So the mail stays. A rename makes the new name an alias, and then writes it into the account's listing: two small commits, or three with the flag.
Each login and each RCPT under the new name costs one more read. The first address cannot be given to anyone else.

Deleting that alias could race with the rename, and leave an account whose name leads nowhere. So the rename writes the account's version into the alias,
and a deletion first raises that version. Either the rename's second step finds another version, or the deletion finds another alias.

`user delete` of the first address is refused: an operator who tidies up the old name would have deleted the mail.

## Timed

One client delivered 300 new messages of 4 KB in each case, in shuffled turns, from MAIL to the last 250. Candor had three nodes and three databases.
Dovecot had one copy, with mdbox and `mail_fsync = optimized`, and was sent the plain address. All shared one disk and 32 cores, at a load average of 55 to 59 from other work.
So only the differences mean much. It was one run, and the counts of messages were checked afterwards.

| p50 / p99, ms | plain | alias | Dovecot |
|---|---|---|---|
| an empty account | 7.8 / 15.0 | 8.0 / 16.6 | 13.0 / 26.9 |
| 20,000 messages | 7.3 / 15.5 | 7.8 / 17.3 | 13.5 / 30.0 |

The alias's second lookup adds 0.8 ms to the median wait for RCPT, at either size. Renames were not timed.
