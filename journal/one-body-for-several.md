# One stored body for several recipients

**Problem.** A message to several people is sent, logged and stored once for each. In the `drain` mix a message has
1.57 recipients on average, and bodies are most of the bytes. Recipients in the same database could share one.

**Built** (commit `3e982b7`). The first recipient in each database uploads the body to a tree that the database
shares. Each recipient's append then holds only trace fields and structure, and raises the body's count of users. The
last expunge frees it. That is one more commit in a row, so bodies under 2 KiB are not shared.

The prototype leaves out naming the owners of a shared page, quarantine for it, and giving up the references of a
deleted account. It borrows the graveyard's tree. It has no tests, and was checked only by the benchmark's audit.

`candor-bench mix drain --seconds 5 --data-mib 64`, alternating, with packed bodies, on a busy machine. The bytes are
those that the three nodes wrote. The last column is calculated from the mix's numbers of recipients.

| databases | bodies | operations per core-second | kB written per operation | bodies stored |
|---|---|---|---|---|
| 6 | one each | 263, 279, 268 | 583, 548, 577 | 100% |
| 6 | shared | 315, 363, 339 | 430, 395, 421 | 77% |
| 48 | one each | 263, 226 | 486, 496 | 100% |
| 48 | shared | 236, 258 | 458, 498 | 93% |
| 2,400 | shared | not run | not run | 99.8% |

**Chosen: a body for each recipient.** Sharing wins by a quarter on the six databases of `candor dev`. At 48 the gain
is lost in the noise, and a fleet has 2,400. Addresses are hashed to databases, so colleagues share one no more often
than strangers do.

The price would be the same at any size. One lost page would make every recipient's mailbox read-only. Finding them
would need a list of users beside each body, on pages that can be lost too. And the tree of shared bodies would be the
first shared structure that holds mail, so it could not be made anew when no source has a page of it.

**Not built:** sending the body once to each database, and storing it for each recipient. Pages keep one owner, but
not one byte of disk is saved. It spares the same 23%, 7% or 0.2% of only one of a body's three trips between nodes.

If lists ever matter more, the first step is to place a domain's accounts together. Only then would sharing pay.
