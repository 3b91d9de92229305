# Two closed losses and the witnesses, checked

Someone who had not written them read [the closing of two losses](closing-two-losses.md) and [a start without a witness](a-start-without-witness.md), and tried them.

## Found and fixed

Each test failed without its fix.

| what | cause | fix | test |
|---|---|---|---|
| **Confirmed mail was lost,** and the database waited. The active's `data_dir` took no write, and the three copies forgot the mail over a second later | The node that had saved it dropped it once the copies had it. The test hid that, by breaking that node's `commits/` | It keeps such log until the checkpoint, as the active's node would | `test_another_node_keeps_the_mail_*`, `that_node_keeps_the_mail_until_the_checkpoint_*` |
| **Confirmed mail was lost,** and the database waited. A full stand-in dropped log beside an empty node, and two disks then forgot it | A node that had once been silent for 2 s counted as one without room for the whole epoch | It is tried again after a minute, once no other has room | `a_node_that_once_failed_as_a_stand_in_*`, only in the simulator |
| **A renamed account showed a UIDVALIDITY of a forgotten holder,** if the nodes started before etcd, and etcd's own files had gone back | What a node recalled from its disk had raft term 0, so its process seemed to have watched etcd for ever | A recalled sighting has no term | `test_so_it_does_if_the_nodes_start_before_etcd_*` |
| A node that had rebooted without etcd passed `/readyz`, and refused every login. Nothing said why | Reports travel between nodes that do not yet trust each other | It fails `/readyz`, with the reason | `test_forgotten_removals.NoEtcd` |
| A rename without etcd said that the mailbox was not available | | It names etcd, and the alias that it leaves | `test_no_name_is_taken_before_etcd_has_noted_its_claim` |

The third was found by chance: a trial of a power cut expected a new value, and got the old one.

## What is left

Both are known issues. The build before the change passes both tests. Neither can be mended by dropping log again, since that brings the loss back.

- **Six nodes stop where five go on.** This has been [mended since](closing-two-losses.md#a-stand-in-without-room). With one node dead and etcd down, both stand-ins fill. A sixth node has room, so neither gives way, but only etcd can name it. That needs etcd to be down for as long as the room lasts.
  The active could use a node that the record does not name, if a named stand-in saved the position and that node's number.
- **A stand-in no longer gives room back.** One kept 100 MB on a full disk. It could pass its log to a node with room, and then drop it.

Without `$RUNTIME_DIRECTORY`, each node of each trial cluster also leaves a file of a few bytes in `/dev/shm` until the next boot.

## The rows of the fault model

| row | verdict |
|---|---|
| Log is dropped once no node has room | It stays. The brief asks only for two copies, and finite disks cannot hold a third of all mail while one dead node stops nothing. But it was untrue until the second fix. *Room* is also a setting, `kept_log_percent`, and a node that is down has none |
| Changes wait without any file and without etcd | It stays. Otherwise three copies could forget without a trace |
| Changes wait while both stand-ins are full and etcd is down | A design could avoid it, so it is a known issue too |
| A rebooted node waits for etcd | It stays, as long as promise 111 holds for old disks. It also holds for a restarted container |

The changes to promises 2, 36 and 145 narrow nothing that the brief promises. Promise 47 had been narrowed without a word, and now names its known issues.

## Tried, and sound

- Lockouts through one of four nodes, with another paused or dead: all 12 were confirmed, in 20 to 70 ms.
- A rename after a clean stop of all nodes and etcd keeps its values.
- A node that merely restarts without etcd passes logins on.
- By reading: in a shared `/dev/shm`, another cluster's file has another name, and another user's is refused. A missing file only makes its node wait.

## The two wrong answers that are left

Nothing was built for either.

**Counts that ran on.** [The argument](a-start-without-witness.md#counts-that-ran-on-in-the-forgotten-history) holds for any design that must never repeat a value. But the harm needs old UIDs under a repeated value.
After a start without a witness, a RENAME could give the folder UIDs above the skip, as a MOVE does. A repeated value would then name no message twice, and apps would only see the old ones expunged.
That rewrites each message's key at such a RENAME, leaves migrations open, and rests on the skip of UIDs, which has the same limit. So it narrows the row, and does not close it.

**High values of earlier releases.** Above 4.07 billion, one forcing wraps the value, and 2³² − 1 has no higher one, which the fault model has already.
Below that, a forcing lowers the value only if it undoes the migration, which ran before the upgrade. So `upgrade finish` could list those folders with their values in etcd and the archive, and a forcing or restore could apply
that list as floors for those names alone. The list no longer grows, since no migration keeps such a value. But a source that drew its values at random puts a quarter of all folders in it.
