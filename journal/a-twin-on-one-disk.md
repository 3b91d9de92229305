# A twin on one disk

**Problem.** The [twin](a-second-log-file.md) keeps the mail if another program destroys `log` on every node, and the nodes crash. In 0.4.0 it had three faults.

- It doubled the log's bytes and syncs on all three copies.
- It lay below the store, in `FileDisk`, where the simulator never saw it. A write counted even if the twin had refused it, so on a full disk the last changes were in the log alone.
- A start took either the log's records or the twin's, never some of each. Put-back and repair did not read a set-aside twin at all.

## The mechanism

The store now writes the twin, as a ring of its own whose size is the file's length. The file takes all its blocks when it gets that length. Recovery reads both files, and takes each record from whichever has it.
It writes nothing while it does so, so set-aside files are read by the same code, and a disk that drops the mending write changes nothing.

A write of the twin can still fail: the file was deleted and has no room to return, or the file system copies on write. The record then gets its second place from a checkpoint, and its reply waits for that.

| for a record that the twin cannot take | outcome |
|---|---|
| Count it all the same | That was 0.4.0, and the known loss |
| Fail the log's write too | [Tried then](bugs/a-full-disk-leaves-the-log-without-a-twin.md). A full disk served no reads, and nobody could delete mail |
| Keep the twin inside `root`, so that it cannot be missing | Not built. 0.4.0 would never erase it after a step back, and the first start on a full disk would still have no room |
| **Hold the reply until a checkpoint** | The pages, maps and root have reserves, so this works on a full disk. Safety no longer depends on any room |

This replaced short twins, outdated twins, the filling of gaps, the comparison of two openings, and the second entry in each io_uring write.
The `ring` link and the choice between rival logs stay. They cost no I/O, and they keep the older log, which the twin does not.

0.4.0's twin is the case in which both rings have one size, so each build reads the other's. A smaller ring is of no use to 0.4.0, and does it no harm: `test_twin_upgrade`.

## Who writes it, and what is synced

All options are in the commit "Write the twin from the store, with a switch for its uses", behind `CANDOR_TWIN`.

    candor-bench mix drain --count-syncs --rate 12 --seconds 60 --data-mib 32 --users 300 --cache-mib 16 --scrubbing never --dev "--databases 6" --seed N

These are seeds 1 and 2, on three nodes, before the three-disk commit rule. An operation is a message for one or more recipients, which made 1.25 to 1.4 commits.
The log's bytes differed between runs of one seed, from 203 to 323 kB, and the pages' with them. The likely cause is which large messages drew many recipients, so compare the last column.

| option | syncs of log and twin | all syncs | kB of log | kB of twin | all kB | all bytes for a byte of log |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 7.8; 6.8 | 11.5; 10.0 | 257; 207 | 257; 207 | 855; 690 | 3.33; 3.34 |
| Every copy writes and syncs both | 8.1; 7.0 | 11.8; 10.3 | 300; 264 | 300; 264 | 980; 864 | 3.26; 3.28 |
| Only the active writes its twin | 5.4; 4.8 | 9.2; 8.2 | 242; 203 | 81; 68 | 656; 544 | 2.71; 2.68 |
| Only the twin is synced, and the log with each checkpoint | 4.2; 3.6 | 7.8; 6.8 | 323; 234 | 323; 234 | 1,056; 769 | 3.27; 3.29 |
| Both under one flush | 3.7; 3.6 | 7.0; 7.2 | 281; 234 | 281; 234 | 931; 772 | 3.31; 3.30 |
| **Only the active, and only its twin is synced** | 4.2; 3.6 | 7.8; 7.2 | 262; 207 | 88; 69 | 702; 553 | 2.68; 2.67 |
| Only the active, under one flush | 4.0; 3.7 | 7.8; 7.3 | 204; 209 | 68; 70 | 556; 558 | 2.73; 2.67 |

Nearly all the other syncs, 3.1 to 3.7, are the third party's.

- **One flush** counts the same as syncing the twin alone, and lost. It rests on what no file system promises: that one file's sync saves another's writes. It is false for blocks that were never written, and on FUSE.
  It also takes a write and then a flush, where a synced write is one request.
- **Syncing only the twin, on every copy,** would leave a single kind of file with the commit. Deleting the twins and cutting the power would lose it. Beside passives that sync their logs it has no such case.
- **Only the active** is safe once a commit counts three disks. With two, the loss of the active's disk would leave one file. So every copy writes and syncs both files
  before `upgrade finish`, and while a copy is out.
- **One journal for a whole disk** was not built. It saves no bytes, and [one lost write would harm many databases](log-a-copy-or-a-disk.md).

## With the commit rule

The same command with the mix `single`, in which each operation is one delivery. Seeds 1 to 3, on three nodes, with both releases side by side on a machine whose load was about 100.

| one delivery, over all nodes | 0.4.0 | now | aim |
|---|--:|--:|--:|
| Syncs of log, twin and pages | 6.14; 5.97; 6.11 | 3.15; 3.15; 3.18 | |
| Other syncs | 2.90; 2.94; 2.66 | 1.05; 1.39; 1.00 | |
| All syncs | 9.04; 8.91; 8.77 | 4.20; 4.54; 4.18 | 3.5 |
| kB delivered | 82; 82; 72 | 70; 82; 70 | |
| kB written | 584; 585; 515 | 393; 457; 395 | 490 |

The bytes meet their aim. The syncs missed it in these runs, though the copies' own are within it. In a separate trace, nearly all other syncs were those of the built-in coordinator,
most likely for the position that it notes when a passive is late and there is no stand-in. `strace` and the load make passives late. We have no count from a quiet machine, or from the fleet's shape.
The rings were in their first lap, and the index fitted in the cache.

## What it no longer protects

The second point has been [closed since](a-file-outside-the-copies.md), by a twin on one passive.

- The log from before the checkpoint. After every log was destroyed, `verify` reports holes there until the ring comes round or is zeroed, and a page that all three disks have also lost cannot be rebuilt. A short twin was like that already.
- A commit whose active loses its disk while `log` is destroyed on both passives, which then crash. In 0.4.0 a passive's twin had it. Four files still hold each commit, but on three disks instead of two.
- A passive begins to write its twin once the active has told it that the other passive is out. Until its next checkpoint, that twin lacks the earlier log.
- A new active's twin lacks the earlier log, which is in the former active's. It makes a checkpoint 3 s later.

## Wrong guesses

- We first counted syncs as the flushes of a loop device that the cluster had to itself. That gave 6.9 for 0.4.0, where `strace` counts 10.0 to 11.5: syncs that overlap share a flush.
- At a fork between the two files, we first meant to take the later epoch. But a copy that failed to become active keeps that epoch's opening in its twin for long. The twin now wins only if it names a commit beyond the fork.
- With twins in every scripted scenario, 14 of the first 275 failed. Three broke an invariant that knew no reply waiting for a checkpoint. Of the rest, those that we read punch holes that the twin now fills, or depend on one seed's timing.
  So those scenarios at first stayed without twins, and a third of the stormy runs got them. The next section has the sequel.
- When a full disk took a small message, we guessed that the twin had shrunk. Its length had not changed.

## Twins in the scripted scenarios

With twins, 11 of 356 scenarios failed. None showed a fault of the product.

| scenarios | cause | now |
|--:|---|---|
| 5 | They spoil a record in the log, and the twin supplied it | `spoil_record` strikes both files |
| 1 | It drops the log's writes, and the twin had them | The twin's are dropped too |
| 1 | It fails one sync of the active's log, but an active syncs its twin | Both syncs fail |
| 1 | It fills the disks, and a small message was still taken. The active had freed 3 MB, most likely by making its twin anew: the simulated disk is sparse, and that twin had not finished its first lap | The disks are filled a second time |
| 1 | A copy that also reads its twin took over 1 s to open on a disk with 25 ms for each request | It waits until the copy is open |
| 2 | At level 5 a delivery took 22.1 ms, against a limit of 22. The standby had synced after 9 ms, and no disk worked after that. The limit has no room for the coordinator, whose round trip takes up to 16 ms. Without twins, one of 72 other seeds took 22.7 ms | They run without twins. The coordinator was [the wrong guess](changed-tests.md#the-standbys-alarm-and-two-tests-of-the-upgrade) |
