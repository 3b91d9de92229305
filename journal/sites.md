# Sites

**The problem.** A provider's store must outlast a data centre. Release 0.4.0 knew only racks. With each site named as one rack, all databases were back in 1.8 s, but:

- with the real racks named, 2 of 9 databases stayed down, and with two sites 5 of 8;
- the planner rebuilt a dead site into the survivors, which at full size is 480 TB there and back;
- a reply could rest on three disks in one site, or on two and a note in etcd.

[docs/operating/sites.md](../docs/operating/sites.md) has the result. This page has the reasons.

## Where copies start

`planner/src/first.rs` is part of the stored format, and knows one level. A second level would have changed it. Instead a new cluster hands it other groups, in the numbers that `first_racks` already stores:
the sites if there are three or more, and with two, each site cut in half between its racks. Any three of those four groups span both sites. A cluster that gains sites keeps its numbers, and the planner moves its copies.

## The commit rule

| option | verdict |
|---|---|
| Hold only the reply until a second site has the bytes | A note, the excuse among three nodes, and a stand-in that skips to the commit would each need their own check. Not built |
| **Cap the commit by what another site holds** | Built. It is one `min`, and all those follow, since they speak only of committed log |
| Apply it whenever the cluster has two sites | The first node that is added in a new site would then stop all mail until it starts, and carry every commit afterwards. Its log would be of no use without pages. Written, and dropped before it ran |
| **Apply it while the database has a copy in another site** | Built. The planner never puts all three in one, unless an operator has declared the other gone |

The model's `three_disks` has the promise that confirmed mail is on a disk outside each site. It holds, and four weaker rules break it: three disks in one site, a note for the second site, a stand-in that skips records,
and one that drops what two copies have. The model searches one layout, in which the active shares its site with an acker and a stand-in. The simulator checks each reply against what the disks have done, in scenarios and in 40 storms.

The two stand-ins are in different sites, so no write to etcd is needed when one is lost. Where either will do, the one in the active's site is asked first.

## A site that is down

A threshold, such as "most of its nodes", would have left two dead nodes of three without a rebuild. So there are two plain rules. A copy leaves its site only if the database has one healthy copy. A site with no node up is waited for.
Its nodes return one by one, so their time for a rebuild starts again when the first is back. Otherwise that one would be sent the copies of all the others.

## Catching up

Pacing by delay, as repair does, reacts only once commits have queued on the link. So there is a fixed budget, shared out equally, which needs no messages. Pages are counted by the copy that asks, and log by the active.
Only log that shortens the backlog is counted: otherwise a budget below the rate of new mail would never let a copy catch up. In `test_lost_sites.LongAway` a seed of 50 MB took 10.8 s where the budget allows 10.0, and none of 10,646 requests failed.
An equal share wastes what idle nodes do not use, and each copy may be two batches of log ahead of it.

## Two sites

One site has one copy of each database. If the other is lost, that copy must go on.

| option | verdict |
|---|---|
| A fourth copy | It enters every record and rule. Ruled out |
| An activation by one passive and its site's stand-ins | It changes I7, and publishing still needs a second copy, which only a published active can fill. Not built |
| Serve on one copy and two stand-ins | No wait for a seed. But stand-ins keep 32 MiB at most, and the pages would have one source on disks that lie. Not built |
| **Keep the lone copy active** | Built. The loss of either site then leaves an active or two running passives. The rules for those exist, and keep UIDVALIDITYs |

The command took 14 s to bring four small databases online, of which 5 s were the planner's lease, and 5 s a closing move's wait for the absent copies.

Half of the databases waited for a whole seed, so the second and third option were [built after all](a-lone-copy-goes-on.md).
Actives are also less even than with three sites, since the placement decides them.

## What a loss costs

`candor-bench fleet --nodes 9 --faults healthy,site --actives 4` kills a site in silence, with etcd's leader, and shares its clients out. etcd has its default settings, and the nodes are 3 ms apart.
All runs had a lightly optimised build, on 32 cores with a load of 90 to 240 from other work. **So they show nothing about 50 ms at peak, which is still to be measured.** Every answer was right. The p99s are in ms, to save and to open.

| operations a second, a node | healthy | all served after | from 3 s on | as the site returns |
|---|--:|--:|--:|--:|
| 400, before the watch was mended | 148, 88 | 3.9 s | 204, 113 | 374, 210 |
| 200 | 168, 99 | 2.7 s | 123, 72 | 159, 92 |
| 200 | 261, 184 | 3.4 s | 196, 127 | 448, 305 |

In the first run the links fell silent after 1.0 s, etcd had a leader after 1.9 s and two rounds, and the last database was active after 2.45 s. The waits ended only when the nodes had opened their watches anew.
In `test_lost_sites`, every database saved mail through every surviving node after 1.9 s with etcd's defaults, and after 1.2 s with the advised settings.

## Wrong guesses

- We let a copy claim an epoch while any link to the other site was up. The links of a cut fail one by one, so both the simulator and the real programs deposed a lone active. A copy now needs an answer from there.
- That was not enough: to a site that is cut off, the other's nodes are suspects before their links fail, and passives take over from suspects. That now takes a vote from the suspect's own site.
- We took a watch on a member in the node's own site to outlast the loss of etcd's leader. But its regular read failed with "leader changed", which ended it, and one of two equal sites then had no quorum.
  A read could also hang, and the watch took no events meanwhile.
