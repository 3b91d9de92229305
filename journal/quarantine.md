# Quarantine

**Problem.** When no source has a page, exactly the mailboxes that need it must stop changing, and the operator
must learn which they are. A page does not say whose it is, and a damaged one could not be believed anyway.

**Naming the owner.** The options were weighed on paper. Only the choice was measured.

| option | why not, or why |
|---|---|
| a table from page to owner | one more shared page written in each delivery, for a rare event; and it can be lost too |
| blame whoever's request hits the page | misses cold damage, and blames a mailbox for the pages that all share |
| **walk the trees when a page is lost** | costs nothing until then; reads every tree page, but no body |

A request that hits a lost page has its own mailbox walked first, and held meanwhile. A small one is named before
the next request. Otherwise the whole database is walked, 32 leaves a job and 256 a tick, until every lost page
has an owner. Writes go on: a page keeps its owner while it stays damaged, because a new owner would overwrite it.

On three real processes, with 20,000 mailboxes in 20,300 pages, a cache of 32 MiB, and the owner near the end of
the directory, two runs took 4.7 and 5.7 s, and about 0.6 s of the active's CPU: 30 µs a leaf. At that pace a million
leaves take four to five minutes, during which the owner is not yet read-only unless it asks for the page. Deliveries
had a p99 of 40 and 45 ms during the walk, against 16 and 34 ms after it. The machine was overloaded, and the
sweep that follows a fault was not kept apart, so take that as a rough guide. The walk's reads do go through the cache.

**Read-only, not offline.** Intact mail can be read. A FETCH then leaves it unseen, but only if the mailbox says that it is
quarantined, so that an ordinary failure still fails. A retried change gets its receipt's answer, since "try again"
would make the sender deliver it twice. Tidying passes the mailbox over. One that was half way through a long
change is closed to readers as well: finishing an expunge would free its pages. The operator can still change its access, or delete it.

**Across failover.** Pages and owners are kept in the fourth fixed tree. A new active loads it before its first
change, and then reads each page itself. Those that it can read are lifted. If that tree's root is lost it is written
afresh, and what it held is found again by the scrubber or by a reader.

**Pages that no mailbox owns.** Each is reported with what it means (`quarantine/report.rs`), and a request that
needs one is told at once to try again.

| page | reads | changes |
|---|---|---|
| free | all | all; it is overwritten in a transaction that checks that it is free |
| deleted mail | all | all; a body page is freed and so healed, a node is [cut out](bugs/lost-page-of-a-deleted-account-stayed.md) after five minutes |
| directory | not for the range of addresses shown | the same |
| bitmap | all | all but those that free space in its group |
| drafts | all | not large messages or most expunges |
| graveyard | all | not creating or deleting accounts, [for five minutes](bugs/lost-graveyard-stopped-accounts.md) |
| summary | all | only those that neither take nor free a page |
| receipts | all | none that need the page, which may be all |

The last two are written by almost every delivery, so they are nearly always in memory and in the log. They, a bitmap
and the drafts stay lost only until they are [made anew](bugs/lost-shared-page-stopped-a-database.md).
