# A start without a witness

**Problem.** Five known issues had one cause. A node acted on what its disk or etcd said, after both could have gone back.
A disk cannot tell that of itself. Only something that has *kept running* can: a process, etcd within one raft term, or the host's memory since its boot.

**The rule.** Trust what a running witness covers. Otherwise do what is safe in both histories.

## A name whose holder was forgotten

All disks and etcd forget an account. Another account of that database is renamed to its name. Both had the same UIDVALIDITY, since a database's accounts begin alike.

| option | verdict |
|---|---|
| Renumber after any crash of all copies, as 0.4.0 did | Needless while etcd has kept running, since its notes would have stopped the start. A user reported that as a bug |
| Renumber once etcd has had any election | In a real cluster that is always |
| **Renumber if no process has watched etcd since the database's record was renewed** | Built. The others were only reasoned about |

The active renews its record of safeguards whenever etcd's term or generation changes. If its process is younger than that change, or etcd was restored, and the database has skipped UIDs,
the record gets a bound for the values of forgotten accounts. A rename goes above it. A growth carries it into the cluster's floor for freed names.

The bound is 65,536 above the clock, or above the database's count if that is higher. The count alone would miss a holder that was renamed from another database.

That leaves a holder whose *rename* was forgotten while etcd only hung. So a name's claim is now noted in etcd before the name logs in, and every rename needs etcd.

**Cost.** After the nodes and etcd have been down together, an account's first rename renumbers its folders, and its apps download them again. Each rename makes one more write to etcd, which was not timed.
The built-in coordinator has no terms, so `candor dev` keeps the values.

## Counts that ran on in the forgotten history

This is still a known issue. These ways were reasoned about, and none was built.

| option | what it leaves |
|---|---|
| A skip of 16,384 or more | 32 such skips pass the next timeline's values, so a restore could lower one. The bug moves |
| Values that are congruent to the count of skips | The count goes back with etcd, and two counts can be congruent |
| Raise every account's count to the bound above | An account that a migration put ahead of the clock is not covered. Each change that takes a value must wait until the bound is logged and marked |
| A new timeline at each such start | It is safe. But every app of every user downloads all mail after each power cut |
| No count passes a line that follows the clock, and a start jumps to that line | It is safe while the clocks are right, and only without any burst: see below |

Suppose that an account may take K values at once after a start. Start it, take them, put everything back, and start again a minute later. That start must be K higher, and so must the next.
So the line must rise by K a minute, and 32 bits allow about one value a second. After a power cut an account could then make one folder a second, or each name would need a count of its own.
Accounts that are ahead of the clock each need their own line, and timelines must pass all those lines.

A new folder that repeats a value does little harm, since its UIDs begin above the forgotten ones. The harm needs old UIDs under a repeated value, from a RENAME or a migration.
The skip of 65,536 UIDs has the same limit: etcd's notes bound what is forgotten only while etcd forgets nothing.

## A lockout whose commit had no note

The order's reply waited up to 2 s for etcd's note of its commit, and was then confirmed on the order's own note, which only a forcing reads.
Now the node that confirms has the commit noted through one of the database's nodes, or answers 503. The order is in force either way. That is one more write to etcd for each order, which was not timed.

## A forcing after a removal

An order lies on a majority of that day's nodes, and a forcing counted against today's.

| option | verdict |
|---|---|
| Count every node that was ever removed as silent | Once half of a fleet has been replaced, each forcing closes all logins |
| Mark every database's list as incomplete at a removal | 2,400 writes, and a database that waits has no present commit |
| **Each answer says how many removals its process knew of when its memory began** | Built. Those since then count as silent nodes |

The simulation now adds and removes nodes. Its random steps did not find the bug in 30,000 seeds, even with a step that loses all keepers of an order at once. So a scripted case shows it.

## Removed nodes as a majority

A node on an old disk, without etcd, took the word of most of the nodes that it knew, though those had been removed. Waiting for etcd closes that, but a node that merely restarts in an outage must go on being a third disk.
On disk the two cases are equal. In the host's memory they are not.

A node now keeps the removals in a file in memory, from the first time that it hears etcd after a boot. It writes there before it says that it has saved a removal.
Its peers' word counts only once it knows of every removal in that file. Without the file it waits for etcd. After a boot no witness is left, so no design could do better there.

**Cost.** A node whose host or container has restarted passes no mail on, and is no third disk, until it reaches etcd. So it is at its first start of this release.

## A restore for `candor dev`

This is still a known issue, since no witness outlasts the cluster. One line in `candor restore` would make its logins wait. But `candor dev --dir NEW` is a fixed interface, which must serve the restored mail,
and [the two histories leave the same archive](safeguards.md#a-restore-for-candor-dev). Refusing a lockout while the archive is away would only let the person in sooner.
