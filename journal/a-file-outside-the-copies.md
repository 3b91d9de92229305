# A file outside the copies

**The problem.** [The three-disk rule](one-commit-rule.md) and [the twin on one disk](a-twin-on-one-disk.md) left four ways to lose mail. Release 0.4.0 had survived the first two.

1. The active's disk dies while `log` is destroyed on both passives.
2. All three copies forget their last writes, and all nodes crash. In 0.4.0, `commits-a` lay outside the copies' folders, often on another disk, and made the database wait.
3. Only a stand-in has a page's record, and the active was seeded since, or the hole is in a segment.
4. While a copy stays away, two disks forget more than the 16 MiB that a stand-in kept.

## Three copies that forget

Something outside the copies' folders must know of each commit before its reply.

| option | verdict |
|---|---|
| The position, saved after the commit, as in 0.4.0 | A second sync in series. Not built |
| The position, saved beside the round trip | After an honest power cut it can lie beyond every log, and the database would wait for an operator. The model shows that as `OwnFilesHaveOnlyPosition` |
| The position, saved once the active's own sync is done, while it waits for the passives | Safe with honest disks. But one lying disk and a power cut of all nodes would then need an operator. Not built |
| The record, on a passive's node, in place of that passive's twin | One write fewer. But the slowest write, an append, would begin half a round trip late, and its answer needs a further frame. Not built |
| The record, always on a stand-in | A third sending of each message, and nothing for three nodes. Not built |
| **The record, on the active's own node, in a stand-in's files** | Built: `third_disk::own_files`. It begins with the round trip, needs no frame, and the fetching, fencing and erasing were there already |

The mail is then kept, where 0.4.0 only waited. Those files are emptied after the next checkpoint. Three copies can forget that too, so a stand-in now saves the commit position before it drops records.
That position is committed, and no reply waits for it. If the active's files are late, a stand-in gets the group, as for a late passive. Without one, etcd notes the position after 100 ms.
If they refuse the records, as on a full disk, the position is saved after the commit, in blocks that its files have already. Only then does a reply wait for a second sync.

## One dead disk, and one kind of file destroyed

Our first plan was to have one passive sync its twin in place of its log, and change nothing else. But then the two twins and one log only move the hole: the disk with the log dies, and the twins are destroyed.
With two kinds of file, no three syncs survive both cases. The file outside the copies is a third kind:

| | active | the passive after it | the other passive |
|---|---|---|---|
| synced | `twin`, `stand-in/` | `twin` | `log` |
| written, and synced at the checkpoint | `log` | `log` | |

The passives tell their parts from the order of the copies, which a move keeps. A copy that has cut its log syncs the log's next write, or the old tail could win over the twin after a power cut.

## A stand-in as a source

A stand-in cannot tell the log of a fork that used the same epoch. So it had only filled holes in the active's ring, where the hash chain tells. But a rebuilt page has its own check, the fingerprint (I8).
Now a rebuild that meets a hole asks the stand-ins whose log spans it, wherever the hole lies. The active keeps only the changes to its pending pages, and only for pages with a fingerprint.
It writes them to no file, and lends them to no peer. Keeping whole records, as for peers, would have bounded a busy page's history at 8 MiB of log.

- A page is not given up while a stand-in that may have its log is down, or owes an answer.
- A drained stand-in stays named until all three copies are sound. `node remove` looks into the node's `stand-in/`, which covers one that is no longer named.
- A segment is not mended from a stand-in. Both keep their log until the copies are sound, so the rebuild finds it in one or the other.

## What a stand-in keeps

By I9: everything, in `kept_log_percent` of its disk and half of what that has to spare. Then the older half goes, with a warning. While the active is repairing pages, nothing goes, and new log is refused instead.
At a server's full share a database writes about 1 GB of log an hour.

## What it costs

    candor-bench mix single --count-syncs --rate 8 --seconds 20 --data-mib 8 --users 300 --cache-mib 16 --scrubbing never --dev "--nodes 8 --databases 16" --seed 1

Both builds ran side by side under `strace`, on a machine whose load was over 50. The second run had `--rate 20 --seconds 25 --data-mib 16`, and a median wait of over 200 ms.

| one delivery, over all nodes | before | now | what changed it |
|---|--:|--:|---|
| Syncs of log and twin | 3.13; 3.05 | 3.22; 3.08 | One moved from a log to a twin |
| Other syncs | 2.47; 3.37 | 5.53; 5.82 | The active's own files |
| All syncs | 5.9; 6.5 | 9.1; 9.0 | The aim is 3.5 |
| kB of log | 128; 153 | 128; 154 | |
| kB of twins | 43; 51 | 85; 103 | The passive's twin |
| All kB that were counted | 367; 398 | 414; 454 | |

The count missed the stand-ins' bytes, since they were appended with `write`. They now use `pwrite`, which it sees. The active's own files take as much as one log, so the totals are about 457 and 505 kB.

By design a delivery has four syncs side by side, and had three. We did not split the other syncs. They include hedges, which `strace` and the load provoke, and the making of each database's files,
which so short a run spreads over ten to thirty deliveries. There is no count from a quiet machine, and round trips, syncs in series and the p99 were not measured again.

**What stands in the way of 3.5 syncs.** The active syncs the same records twice. Its own files could take the twin's place, but the store would then have to count a write that it did not make,
and a start would have to read them before it blames the disk.

**What the groups and the hedge cost,** by reading only. At six deliveries a second, about 3% find the last group uncommitted, and wait up to 5 ms. That lies within the p99. Letting a second group leave
while a database is otherwise idle would end it. The hedge costs its 5 ms and a round trip once for each late passive. Neither was changed.

## Checks

`three_disks` has the own files and the kept position, and three weaker rules that break a promise. `two_epochs` is new. It has a failover in which any two disks may forget, a second epoch beside
the first one's uncommitted records, and a second crash. With one record in the first epoch it has 309,845 states, and holds. With two, the search did not end in the minutes that it had.

A seed of the simulator takes 0.6 s of processor time, and 1.0 to 1.4 s on a crowded machine. So 20,000 seeds of each kind take 10 to 20 core-hours. Its profile is flat: copying disk blocks takes 17%,
fresh memory 18%, and nothing else over 4%. We found no cheap gain. 300 fresh seeds each of `cluster`, `forced` and `moving` passed with the first version of these changes,
and 350 further seeds each of `cluster` and `forced` with the last.

## What is left

The first point has been [closed since](closing-two-losses.md).

- If the active's `data_dir` takes no write at all, with no stand-in and etcd down, mail goes on with three copies and no trace outside them. In 0.4.0 the same held for the third node's.
  But `commits-a` took its blocks at the node's start, and a database's `commits/` files take theirs only at their first release.
- The active's twin and its own files have the same records. The twin stays because it works on a full disk.

## Wrong guesses

- We took a record that names no stand-ins to mean level 5, and asked for no own files then. But an active uses the new rule as soon as it knows the level. One run of a test killed etcd 0.2 s after the first start,
  before the record said so, and the loss went unnoticed. A candidate now goes by its own level too.
- A commit that only a stand-in knew of was forgotten with each claim. The database claimed an epoch every 3 s, and showed `activating`. It is now remembered like one that a node has confirmed.
- Three scenarios and twelve black-box tests that lose mail on purpose failed, because the mail came back.
