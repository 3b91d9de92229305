# A lone copy goes on

**The problem.** With [two sites](sites.md), each database has one copy in one of them. When the other was lost, that half of the databases waited until a second copy was filled, which takes hours at 200 GB.
A lone copy that was passive, or had restarted, could not even begin that. It needed a spare host and a forcing, which raised its UIDVALIDITYs although nothing was lost.

| option | verdict |
|---|---|
| A fourth copy | It enters every record and rule. Ruled out |
| Let the new copy acknowledge as soon as it has the flush map | It helps only a copy that was active, and a node fills two at a time, so most would still wait. Not built |
| Have the active change its record, and go on with stand-ins | The nodes remember only epochs and placements. After a restore of etcd the two old copies would win a vote. Not built |
| **An activation by one copy, with stand-ins as its second and third disk** | Built. One path serves a copy that was active, passive or down |

## Guarantors

Two things were missing: a proof that one site has every commit, and a way to stop an active in the other, which may be only cut off. One field of the record gives both.
While it names *guarantors*, each commit needs the disk of one of them, and each read its echo.

| the active | guarantors |
|---|---|
| is the lone copy, as the planner prefers | None. Its own memory is the proof |
| is in the site with two copies | The lone copy, and the stand-ins in its site |
| serves alone | Its stand-ins |

A stand-in keeps its fence in memory, so the record names its process, as it does an acker's. The same name shows that it has kept running, and so knows what it has saved.
An active that serves alone commits nothing until half of the nodes have saved its published epoch. Any later majority meets one of them.

`failover::lone_copy` has the rule. UIDVALIDITYs stay if the copy was active and has kept running, if all guarantors have, after a clean stop, and if it had been serving alone.
In the last case its two stand-ins must answer, and UIDs skip.

**What cannot be proved.** If the lone copy crashes with the other site, or before the command, its disk is the only witness, and disks lie. An honest one looks the same as one that has lost its last writes.
The command then forces it on, with `--accept-data-loss`. A proof would need every commit on a second disk in the lone copy's site, at one more sync for each group, all the time. We did not build that.

## What it costs

- An active that is not the lone copy proves each read in the other site. Before, it went on answering reads when the sites were apart. That would now be a stale answer.
- While a copy serves alone, its pages have one source, beside the archive. Its stand-ins therefore drop no log. If they are all full, mail waits for the second copy.
- Half of the nodes are a quorum only while their watches last. So a lone copy that restarts needs the operator's word again, until the lost nodes are removed.

## Checked

| where | what |
|---|---|
| The model `lone_copy` | 1.3 and 0.7 million states, in which the old active is never stopped. Six weaker rules each lose mail or give a stale read |
| The simulator's `lone_copies` | Ten scenarios, and twelve storms in which the site is cut off and given up three times |
| `test_two_sites` | Four small databases under load were online 0.6 s after the command, in one run. It had been 14 s, with a seed that grows with the database |

## Wrong guesses

- We took stand-ins that keep 32 MiB to rule this design out. They have since been given a share of the disk.
- The first design let any acker prove a read. The copies in the lost site would then have answered each other's probes.
- The storms first gave the operator's word to every node. In one, etcd had gone back, and the deposed active in the lost site took that false word. It began a new timeline, and the lone copy was set aside.
  That is what `coordinator vouch` warns of. `site gone` cannot reach that site, so the storms' word no longer does.
- We took a watch to outlast any election. But its read was repeated for only half a second. In one run a split vote took longer, and all four databases then lacked a quorum. The read is now repeated until another member answers.
  That cause was read from etcd's log, and no test provokes a split vote.
