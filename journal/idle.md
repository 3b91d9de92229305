# IDLE: interests, hints and doubt

**Problem.** The fleet has 3 M idling sessions, 20,000 a node, on 2,400 databases whose actives are
mostly elsewhere. News must be pushed, none may be missed, and silence must cost nothing.

**Options.** The numbers are for the fleet, and worked out on paper.

| | cost | trouble |
|---|---|---|
| Poll every 10 s | 300,000 proven reads/s, more than all other IMAP | Late, and never at rest |
| Tell every node of every change | 149 frames a change: 2.2 M/s for deliveries alone | All-to-all. Each node has about 8 sessions on every database, so filtering by database saves nothing |
| Park each session's read at the active | 1,250 calls a database, of its 8,192 | See below |
| **Leave an interest; get a hint; read** | 16 bytes and a set's overhead an account, and a frame and a read for each change | Every way to lose a hint needs a signal |

*Parked calls* are the close second. They need no new message, save a round trip for each push, and a
call already ends when its link does. But six databases would hold 10,000 each from three full nodes,
and then refuse mail. Calls end after 10 s, at the active, the relay and the caller, and parking them
any longer gives up what finds a deposed active or a dropped reply. So they would need their own limit,
a way to cancel, and the same signals as below.

**Chosen.** A session's read carries its interest, which the active notes *before* it reads. The next
commit to the account uses the interest up, and sends a hint back the way that the call came. The
session reads again, which renews the interest. News only ever comes from a proven read.

- Whenever a hint may have been lost, all of that database's sessions on the node read again. The five
  cases are listed in `host/src/push/mod.rs`. Taking out the signal for any one makes a test fail.
- Those reads go two at a time for each node and database, so mail waits behind at most 300 of them.
  A read that hangs gives up its turn after 250 ms. Hinted reads take no turn.
- A refused read is tried again after 0.25 s, and ever more slowly, up to 8 s. Nothing else has a timer
  but the autologout, so there is no "still here" either.
- DONE tells the active nothing. When a node's interests pass twice its idling accounts plus 64, the
  active drops them all and says so. That costs less than one read for each leftover.

**Wrong guesses.**

- *The old active can say that it was deposed.* It may never find out. So the coordinator and all
  three copies tell every node of a new epoch, once, and a copy does again when a link comes up.
- *A claimed epoch is news enough.* The old active can still prove reads after the claim, and a session
  that had already read again would be left with it. Only a published epoch counts.
- *The hint can go with the change's reply.* A call that is given up may still commit.

**Measured** with `candor-bench idle`, three nodes on one busy machine, whose limit on open files
allowed 18,281 sessions:

| | without TLS | with TLS |
|---|---|---|
| resident bytes a session, at rest | 14,400 | 22,900 |
| the same after 1,000 deliveries and a failover, with the pages that those cached | 22,100 | 31,100 |
| calls in 5 s at rest | 0 | 0 |
| from the start of a delivery to its 250, median | 2.3 ms | 2.8 ms |
| to its push, median and p99 | 2.8, 12 ms | 3.3, 16 ms |
| from killing every session's active until all are known to new ones | 0.96 s | 0.95 s |
| the slowest delivery meanwhile, and the slowest push | 88, 384 ms | 158, 491 ms |

Their inboxes were empty. A session also holds its folder's UIDs: next to nothing if they are unbroken,
but up to a bit for each UID that the folder has used. For 100,000 messages left at random of 200,000
that is 28 KB.
