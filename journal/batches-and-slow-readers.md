# Batches of messages, and clients that stall

## MULTIAPPEND

All or nothing, exactly once across a failover, in bounded memory and bounded transactions.

| option | writes | what is wrong with it |
|---|---|---|
| hold the batch in memory | once | 256 MiB a connection |
| store each message unlisted, and list them at the end | once | a commit for each message, and a new kind of orphan to reclaim |
| let the messages share one upload | once | one surviving message keeps the whole batch's pages, beyond any quota |
| **spool in an upload, and copy out in a long change** | messages up to 512 KiB twice | closes the mailbox while it copies |

The spool is an ordinary upload, so abandoning, ageing, failover and lost pages needed no new code.
The first transaction checks everything and claims every upload. After it nothing can refuse the batch.
It does not read the spool, though. If every copy has lost a page of that, the batch stops half way, and the
mailbox is closed to readers too until a source returns. And the spool, with its structures, must fit in the whole quota.

**Bare LF.** For a while APPEND turned it into CRLF, which made every size agree with Dovecot's. That broke an
older promise, that mail comes back byte for byte, and was undone.

## Slow writers

800 sessions each send 1 MB of a longer message and stall, while another user gets 3 MB. The node has
four cores of a busy machine, a 32 MiB cache and 128 MiB for incoming mail.

One rule, in `intake/pieces.rs`: a piece with memory of that pool goes to the store as it is, after a
second of waiting for its client, or at once if it can't grow. Its first 16 KiB are outside the pool.
An account gets a sixteenth. A batch can claim only so many uploads, so its shorter messages stream
straight into the spool, which is why the spool has a message's bytes before its structure.

| the crowd | longest delivery | peak | peak if the allocator kept nothing |
|---|---|---|---|
| one account, before | 18 s | 504 MB | 344 MB |
| one account | 0.3 s | 316 MB | 229 MB |
| 200 accounts | 6 to 22 s | 572 MB | 393 MB |

So about a third of the peak is freed memory that mimalloc keeps for a while (`MIMALLOC_PURGE_DELAY=0`
gives the last column). An idle node with these sessions takes 55 MB, a passive under this load 60 MB
more than at rest, and their read buffers can take 50 MB. By that sum there is no second copy of the pool.
The machine was about twice as busy for the first row, so its time is not a fair match.

Not solved: 200 accounts that send 800 MB to one database are simply load. They fill the pool, and
others' changes to that database queue behind it in order of arrival.

## Slow readers

3,000 sessions each ask one node for 3 MB and read nothing, while another user fetches 75 KB.

A session counts against the node's 256 MiB only while it waits. Past half of that, reads shrink to
32 KiB. Past all of it, sessions are dropped, a greedy account's first. An account has eight reads
at the store at once, so its others queue behind its own.

In the first burst of 200 accounts that still put 1,600 reads in front of the other user. So on a
crowded node an account has one, and past 16 reads each brings 128 KiB of a message at most. In three
runs side by side, the p99 fell from 1.5 to 3.0 s to 0.14 to 0.42 s, and the peak from about 715 to
545 MiB, of which 175 were there before the burst.

Wrong guess: that only a full socket needs counting. Sessions that queued for their account's turn
each held a piece too: 2 to 3 GB, and a median of 20 ms for the other user.

Sending each piece before reading the next would halve what a session holds. But a failure of the
second read could then only close the connection, where now it gets a clean `NO`.

## Searches whose client has gone

The end of a client's input proves nothing: scripts close their half and wait for the answer. So a
long search says `* OK Still searching` every five seconds, and ends when that can't be written.
