# Batches of messages, and readers that do not read

## MULTIAPPEND

All or nothing, exactly once across a failover, in bounded memory and bounded transactions.

| option | writes | what is wrong with it |
|---|---|---|
| hold the batch in memory | once | 256 MiB a connection |
| store each message unlisted, and list them at the end | once | a commit for each message, and a new kind of orphan to reclaim |
| let the messages share one upload | once | one surviving message keeps the whole batch's pages, beyond any quota |
| **spool in an upload, and copy out in a long change** | the last MiB of each message twice | closes the mailbox while it copies |

The spool is an ordinary upload, so abandoning, ageing, failover and lost pages needed no new code.
The first transaction checks everything and claims every upload. After it nothing can refuse the batch.
It does not read the spool, though. If every copy has lost a page of that, the batch stops half way, and the
mailbox is closed to readers too until a source returns. And the spool, with its structures, must fit in the whole quota.

## Slow readers

3,000 sessions each ask one node for 3 MB and read nothing, while another user fetches 75 KB.

A session counts against the node's 256 MiB only while it waits. Past half of that, reads shrink to
32 KiB. Past all of it, sessions are dropped, a greedy account's first. An account has eight reads
at the store at once, so its others queue behind its own.

Wrong guess: that only a full socket needs counting. Sessions that queued for their account's turn
each held a piece too: 2 to 3 GB, and a median of 20 ms for the other user.

Sending each piece before reading the next would halve what a session holds. But a failure of the
second read could then only close the connection, where now it gets a clean `NO`.
