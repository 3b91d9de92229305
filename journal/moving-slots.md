# Moving slots

**The problem.** `init` fixed the number of databases for good, so a fleet could only get larger databases, which take longer to rebuild.
[docs/design/handovers.md](../docs/design/handovers.md) has the result. Of the options below, only the chosen ones were built. The others were reasoned about.

## What moves at once

| Option | Outcome |
|---|---|
| One account at a time, with a forwarding entry, and the slot last | It closes the least. But an account deleted at the target while the slot is still the source's has no authority for "no such account", and a repair must compare 30 million addresses |
| **A range of slots** | A repair compares a few numbers a database. Up to 64 accounts, or one slot, are closed together, and only to changes |

## How an account is copied

| Option | Outcome |
|---|---|
| As `candor migrate` does | It knows folders and messages. Each other kind of record, and each later one, would need code |
| Page by page | Branches and chunks hold page numbers |
| **Key by key** | It needs only to know which keys are chunks. A key's version is a hash of its bytes and of its pages' versions, so no body is read twice. The bytes alone would not do: a rewritten script gets the pages that it has just freed |

The last pass lists every key of the closed accounts, 1,024 a call. So a closure grows with the number of messages, not their size: with three accounts of 102,400 messages that
all took mail, a 4 MiB cache and an overloaded machine, a delivery waited up to 2.1 s. An account that no call has changed since the pass before takes one call. Comparing the versions of leaves would avoid that, and was not tried.

## Receipts stay

The plan was to copy them. But a sender numbers its changes for each database, so a source's receipt means nothing at the target. A sender
that asks the source until it hears `Moved` needs none there. The source keeps a listing for 11 s at least, since a repeated `APPENDUID` needs it.

## What the model found

The first draft had one rule for repairs: the highest number wins. Each of these was a wrong guess.

| Found by | Fault | Fix |
|---|---|---|
| The model, in 29 steps | The tables are not read at one moment. A slot moved on, and its last owner was forced, within one reading. The repair gave it back: two owners | Act only if no timeline has changed since the reading before |
| Writing the simulator's forcing | A forcing can keep a release or an opening that was never committed, so two handovers can have one number | A database that serves the slot overrules one that was set back |
| The model, in 23 steps | With that rule, a reading that saw the source before its release overruled the rightful owner | Do only what two readings in a row call for |
| The model, in 35 steps | Inflows were cancelled only while some database was unsettled. Another repair settled it in between | Cancel them before any repair |
| The deeper search, in 32 steps | Both sides were forced. The source was settled and took mail, and a late order then told it of an opening that was never committed | An order for a database that was set back is refused once it is settled |

The suite searches 0.52, 3.9 and 1.5 million states: (moves, repairs, forcings) of (3, 1, 0) with a failover, (2, 2, 1) and (1, 2, 2). Five broken rules are each caught.
The deeper search has 16.4, 7.4 and 64.3 million, for (2, 3, 1), (1, 3, 2) and (2, 2, 2), and found nothing. It ran before a target refused a second inflow.
The model leaves out step 6, and a log whose end all disks forget without a forcing.

The simulator found two faults. In 4 of 1,000 seeds a rival mover replaced an inflow just after its release, and the first mover took its refused opening for
someone else's success, so nobody served the slots. The first guess, closures that lasted too long, was wrong. A target now refuses a second inflow. And a slot that was copied again after a rival mover's interference skipped UIDs needlessly. A handover now records the target's count of skips.

Real processes found two more, both in the server's wiring. No copy was told that the cluster had grown, so one that was forced back to before its table served
moved accounts. And among five nodes no added database started, since no node saved a record that nobody had claimed yet.

## Evening out bytes

Addresses are hashed, so databases with equal slots have about equal bytes, and slots are not weighed. But a source's file does not shrink, so copies differ.
`rebalance` therefore swaps a large copy for a small one, which keeps the counts even. In the planner's model, the fullest node's lead over the emptiest:

| Databases | Before | After | Copies moved |
|--:|--:|--:|--:|
| 24 | 57% | 0% | 12 |
| 480 | 64% | 5% | 236 |
| 2,400 | 104% | 5% | 1,176 |

## Costs

- In a cluster that has grown, a forced database waits for all others. A list of each database's partners in etcd would narrow that, and would give etcd authority over slots. [A fixed plan](partners.md) later did so without that.
- Every answer with a UIDVALIDITY now looks the account's listing up, also in the first timeline.
- A mover holds a key and 16 bytes for each row of the accounts that it is moving. After its death, the unfinished handovers start again.
