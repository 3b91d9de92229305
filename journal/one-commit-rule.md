# One commit rule: three disks

**The problem.** In 0.4.0 a commit was on two disks, and a third machine then saved its position. That cost the most and kept the least. Each delivery waited for a further round trip
and a further sync. If both disks forgot, the mail was gone and the loss was only noticed. Even that failed if etcd had just failed, or if the one node that had saved the position was down at the restart.
The rule also lay in `host`, where the simulator had a copy of it and not the thing itself.

**Chosen.** From format level 6, a reply needs its record's bytes on three disks that the database's record names: I6 and I7 in [invariants.md](../docs/design/invariants.md).

| part | where |
|---|---|
| Who is asked, and when a reply may leave | `replica::active::third_disk` |
| A stand-in's files, fence and room | `replica::stand_in`. The simulator runs this code, on files in memory |
| The verdict on a failover | `Evidence::judge` |
| The rule of level 5 | `host::level_five`, with `router::third_parties` and `failover::saved_commits`. The next release deletes them |

## Options

| question | option | verdict |
|---|---|---|
| What waits for the third disk? | Only the reply. Two disks still commit | Then a record can be known as committed, from a page or a note, while it is on only two disks. If those forget it, the database waits for an operator although no confirmed mail is missing. The model shows that as `CommitOnTwoDisks` |
| | The commit, always | Needs no change in `mail`. But with one of three nodes down, every step of tidying, every piece of an upload and the opening of each epoch would wait for etcd. Not built |
| | **The commit while a third disk is in reach, and otherwise only the reply** | Built. etcd is written only when a client waits |
| What is a stand-in? | A fourth copy | It would need pages, a map and seeding. Not built |
| | One journal for all of a node's databases | Databases would share a sync. But one database's log could not be dropped or erased by itself. Not built |
| | **Two files for each database, with nothing but log records** | Built. A record carries its own tag, checksum and commit position, so there is no new format, and no message body can pass for one (I10) |
| How many save a group? | Both stand-ins | Four disks for each write while a node is down. Not built |
| | **One, and the second while the first is late** | Built. An activation must then hear both |
| When is a passive hedged? | For a fixed time after it was late | A short time makes a slow disk cost a wait for each delivery, and a long one makes each hiccup cost many writes. Not built |
| | **Until it has been on time once** | Built. It needs no timer beyond the 5 ms |
| Who tells a stand-in to drop its log? | The active, when the passive has caught up | That word is lost in a failover, and never reaches a former stand-in |
| | **The stand-in asks each second while it holds anything** | Built |

**A copy that stays away.** A stand-in keeps the newest 16 to 32 MiB. It drops its older file only when the newer one's records show that all of that was committed.
So two disks that forget more than that make the database wait, and cannot make it go on in silence.

**Among three nodes** there is no fourth disk. A node whose copy is out stands in, if it runs. If it is down, etcd has a note before each reply. If that fails too, mail goes on with two disks.
The 50 ms that a failed party used to get for each reply are gone, and so is the node that saved a position though nobody would wait for it.
One detour remains: if the active's own note fails or takes 0.5 s, the acker's node writes it. Without that, an active that alone is cut off from etcd would confirm mail without a note.

**etcd's note** was a read and then a swap. The node now remembers what it last stored, and swaps against that at once.

## What it gains

Each was counted by making one thing so slow that nothing else mattered, on a busy machine.

| one delivery, through a node without a copy | 0.4.0 | now | how |
|---|--:|--:|---|
| Round trips in series | 4.3 | 3.3 | `candor-bench fleet --commands --round-trip-us 40000 --actives 2 --users 100`, one run: 171 and 131 ms |
| Syncs in series | 2 | 1 | Five nodes, with `strace` adding 200 ms to each sync of theirs and of etcd. The medians of nine were 416 and 225 ms |
| The same, with a passive dead | 2 or more | 1 | 429 to 1,063 ms, and 217 to 239 ms |

The round trip that was left over the aim of two was RCPT's. We did not measure the p99 at a server's full share, with or without a sick passive.
In the simulator, a passive that hangs, pauses or is cut off keeps each delivery within 22 ms, as before.

Our first count for 0.4.0 showed one sync. We had not slowed etcd, and the third party's slow sync had been overtaken by a note there.

## What it gains

`candor-bench fleet --nodes 8`, 3 ms apart, on 32 quiet cores. Release 0.4.0 and this rule ran by turns, three times each, and every answer was right.
The new build also has [the twin on one disk](a-twin-on-one-disk.md), so these times are of both changes together. Times are in ms, to save.

| setting | 0.4.0 | three disks | aim |
|---|--:|--:|--:|
| Nearly idle, on a disk: median | 18.8, 18.7, 18.7 | 14.3, 14.3, 14.2 | 10 |
| The same: p99 | 31, 32, 30 | 25, 24, 31 | |
| A server's full share, in memory: median | 23, 27, 22 | 17, 17, 18 | |
| The same: p99 | 39, 41, 32 | 28, 27, 29 | 20 |
| p99 on the affected databases, with one disk at 100 I/Os a second | 66, 57, 54 | 27, 30, 51 | 25 |
| With one node paused | 67, 52, 54 | 44, 29, 27 | 25 |
| With one node killed | 76, 57, 58 | 55, 31, 37 | 25 |

No aim was met. RCPT still took a round trip of 3 ms. The windows had only 10 s, and leave out a fault's first half second.
The median to open did not change. Its p99 on the nearly idle fleet was worse in all three pairs: 22, 16 and 21 against 13, 11 and 18, from some 500 opens a run. The cause is unknown.

[Hiding RCPT](hiding-rcpt.md) came after these runs.
Real Postfix bounced the same mail with it, and verified addresses as before. It was not timed, and has not had the full suite.

## What it costs

- From four nodes on, a start after a crash of the copies waits for two more nodes. With a clean stop, or an acker that kept running, it waits for none.
- From four nodes on, changes wait while a passive, all stand-ins and etcd are down. That narrows promise 36.
- The slower passive no longer gets its log in batches, so a busy database syncs more often there.
- A node's death changes the record of each database for which it stood in, twice: a trial write, and the real one.

## Checks

`three_disks` in the model has one active, two records, dropped and moved ackers, replaced, full and forgetful stand-ins, and a coordinator that goes back. From each state it tries every
crash with up to two forgetful disks, and puts what is left before the product's `Evidence::judge`. The rule holds, and each of eleven weaker rules breaks a promise.
That model has one epoch. [`two_epochs`](a-file-outside-the-copies.md#checks) has a failover, and a second crash after it. It was written after the code in `replica`, though before any of that had run outside the simulator.

The simulator's `three_disks` has a scenario for each case, and one that draws a fault, a moment and two forgetful disks at random under load. `test_stand_ins`, `test_two_liars` and `test_slow_etcd` use the real thing.

## Wrong guesses

- We took a stand-in's log to be harmless in every activation. But after a restored coordinator it can lead to a fork that no copy can adopt, even by force. Such log is now left out.
- We kept log in memory until all passives had it. But a passive that returns can have more than is secured, and the stand-in on its node was then sent a gap. A scenario that counts bytes noticed the extra record.
- We expected to need a stored commit position on each stand-in. The records' own headers turned out to be enough.
- A scenario in which an operator wrongly vouches for a deposed active stopped producing a fork: the rebuild fetched the successor's mail from the stand-ins.
