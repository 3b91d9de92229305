# Finding and withdrawing a message

**Problem.** A provider must take one message out of 100,000 accounts within a minute, among 30 million. A database has some 12,500 accounts and 4 million messages,
so reading every structure costs about 3 GB a database. And nothing may be added to a delivery that shows in its wait.

## The index

| option | a delivery | a search, in one database | what else it needs |
|---|---|---|---|
| A tree by the hash of the Message-ID | One more page read in series, and written three times | 3 pages | Deleting with each expunge; code for the upgrade, for growth and for lost pages |
| A log of hashes in the order of arrival | One hot page more | The whole log | Compaction; the same three |
| Hashes in each account's own tree | Nearly nothing | A page or more of every mailbox: 3 GB a server | Code for the upgrade |
| **Hashes by account in a derived tree, with each mailbox's version** | Nothing | 20 MB, and the mailboxes that have changed | Nothing |

Only the last was built. The others were rejected by this arithmetic.

Each new message changes its mailbox's header, which lies in the tree's root page. The flush map has every page's version in memory. So the index notes that version, and a search compares it without reading the mailbox.
If it differs, the search reads the messages after the last indexed id. If the index has no record of the account, it reads them all.
That one rule covers mail from before the upgrade, an account that a growth brings, a restore, and a lost page of the index. No change of mail has a line of code for it.

Two cases needed care. A tree without a head has its header in a leaf, so its root proves nothing, and it is always opened. And an account that is deleted and added again, or returns
from a forced database, gives the same ids again, so the record has a hash of the account's identity and arrival.

The index has 31 bits a message, in chunks of 64 stored ids. An account's open chunk lies apart from its full ones, so that a round writes some 150 pages and not one for each delivery.
A false match costs one call, and happens about 5 times in a search of 10 billion messages.

## One account

A stored message does not know its entries, so the search goes through them. The owner may move a copy from ahead of the search to behind it. The stored message's count of references shows that,
and the search begins again. A withdrawal ends only with a search that has met every reference, and none in a folder. That is three calls a recipient.

## The order

A list of orders in etcd would be lost in a restore, and a command that broke off before it printed its order would have left mail that nobody could reinstate. So the order is the digest of the Message-ID,
and reinstating is the same search. The price: two withdrawals of one Message-ID cannot be undone apart.

A withdrawn entry is [hidden mail](hidden-mail.md) with a due time that never comes. Growth, salvage, cold mail and the invariants knew that list already. Reading its other users showed that
`user restore` would have put the message back, as one that had gone, and `user unhide` too.

## What was wrong at first

- Reading the structure of a message that had been expunged since it was indexed failed the whole search. The test against a plain reading of every message found that.
- The round that drops dead chunks followed the newest chunk, and never came back to the old ones.

## Figures

They are in [the manual](../docs/operating/withdrawing.md#how-long-it-takes). A build with little optimisation, on the same busy machine, withdrew 100,000 copies in 46 s and in 9 s, with the same processor time.
What the slower run waited for was not found. The cost of the ten-minute round beside a load was not measured.
