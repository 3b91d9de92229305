# 150 servers lose a site

**The aim is missed.** 18 servers held the full rate through the loss and return of a site. 150 did not: while the site was away they served about a fifth of the rate, and 36,823 operations timed out.
No saved mail was missing from the 192 million messages that were read back. [Six idlers](#six-idlers) disagreed with that reading, for a reason that is not known.

## The questions

Each was written down before its run. [Nine nodes and their driver do not fit on 32 cores](losing-a-site.md#where-the-time-goes), so one machine cannot answer them.

1. Why did [the survivors among 48 servers](a-rehearsal-on-48-servers.md) collapse? Twelve servers of 4 cores have a full share each, and most of their clients enter through a node without a copy.
   They lose a site with the old driver's eager retries, while metrics, open files and a profile are taken.
2. In that run the drivers' own machines were saturated, and their balancer cut off healthy servers. Do the same servers collapse under a sound driver?
3. With the throttle of logins and the distance between sites mended, do 18 servers of 8 cores hold the full rate through the loss and the return?
   If they do not, a run on 150 would only repeat that. With 18, the nodes have a large fleet's slower heartbeats, and a driver's doors are only some of them.
4. The 18 held it. Do 150 servers of 8 cores, with nothing lost, wrong or timed out, and a p99 within twice the machines' own?
   With their drivers they are 1,662 cores, or 28 core-hours a minute, for about 20 minutes.

## What changed in the driver

| before | now | from run |
|---|---|--:|
| All failures were one count | Missing mail, other wrong answers and time-outs are counted apart, by operation. Retries are counted by their reason | 1 |
| Among 48 nodes, all 8 doors of a driver were in one site. So a third of the drivers lost every door | It has 9 doors, three in each site | 1 |
| It gave up if one idler could not log in | That idler keeps trying | 1 |
| An expunge that timed out would have passed for lost mail | The last reading repeats it first | 1 |
| Clients tried again every 20 ms | The pause doubles up to 1 s, less up to half by chance. That is gentler, but real mail apps and servers wait longer still. Operations arrive at the same rate | 2 |
| Its balancer shared the load's threads, and broke a node's connections after one check without an answer in 1 s | It has its own thread, and takes three such checks in a row. So a lost site's clients wait 2 s longer | 2 |
| A tagged `NO` [closed all of that user's sessions](the-collapse-after-a-sites-loss.md#the-causes) | They stay | 4 |

## The four runs

Each was made once, by [the recipe](losing-a-site.md#the-run-on-many-machines). Each server's share is 1,770 operations a second and 5,000 idlers. The site was away for 60 s, and for 90 s in run 4. No distance was added between sites.
The machines are virtual, their speeds differ, and their network runs through tunnels. They refused to raise the limit of 20,000 open files to the package's 1,048,576, so a server took at most 17,600 IMAP connections.

Waits are in ms, to save / to open, of the operations that succeeded. While the site is away they are those of the other sites' clients, from 3 s on. The *floor* is the machines' own five round trips and a sync, by `scripts/probe-machines`.

| | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Servers, and their cores | 12 of 4 | 12 of 4 | 18 of 8 | 150 of 8 |
| The server's code | c1b8ebd9 | c1b8ebd9 | 2c55dba7 | 9de8edd7, without 77124cc4 |
| Operations a second: the full rate | 21,240 | 21,240 | 31,860 | 265,500 |
| Served before the loss | 21,200 | 21,300 | 31,900 | 238,000 |
| While the site was away | 9,500 | 8,100 | 31,900 | 67,700 |
| After its return | 9,100 | 9,600 | 31,800 | 203,000 |
| p99 before | 330 / 250 | 200 / 130 | 180 / 120 | 2,100 / 9,500 |
| p99 while away | 38,000 / 99,000 | 35,000 / 110,000 | 870 / 500 | 80,000 / 110,000 |
| p99 after | 72,000 / 76,000 | 11,000 / 69,000 | 290 / 220 | 21,000 / 31,000 |
| The floor's p99: before, away, after | 155 in all | 184 in all | 108, 156, 181 | 506, 641, 658 |
| No success in two minutes | 1,227 | 9,104 | 0 | 36,823 |
| Saved mail missing, and other wrong answers | 0, 0 | 0, 0 | 0, 0 | 0, 6 |
| Messages read back, millions | 16 | 16 | 24 | 192 |
| Core-hours | 13 | 13 | 26 | 524 |

Run 2's drivers were lightly optimised, on machines with twice the cores. Runs 1 and 2 showed [three causes in the server](the-collapse-after-a-sites-loss.md). Run 3 had two of them mended, but also twice the cores, so it does not tell which mattered.
Its p99 to save was within twice the floor before the loss and after the return, but 5.6 times it in between. One survivor, which lost a third of its cores to other tenants, turned clients away then.

## Where the time went among 150

Seven drivers failed while preparing: five in making their accounts, and two by time-outs. One more had not ended when the machines were given back, and eleven began 16 to 331 s late.
So the 142 records offer 95% of the full rate at most. The 30 million dormant accounts were left out.

| operations due, s | served a second | typical | slowest 1% | the floor: typical, slowest 1% |
|---|--:|--:|--:|--:|
| 0 to 45, with all sites | 236,000 | 180 / 98 | 1,600 / 6,200 | 144, 508 |
| 63 to 150, with one lost | 67,700, and about 53,000 from 75 s on | 8,500 / 11,000 | 80,000 / 110,000 | 96, 641 |
| 150 to 240, after its return | 174,000 | 590 / 360 | 27,000 / 39,000 | 206, 718 |
| 270 to 300 | 248,000 | 190 / 96 | 2,800 / 5,400 | 151, 567 |

**The fleet missed the aim before any fault.** A typical save took only 1.25 times the floor, but the p99 was three times the floor's, and 705 operations from the first 45 s were still waiting at the loss, and never succeeded.
The typical floor was over five times that of the 18 servers, with a round trip of 26 ms against 4. 205 switchovers began in that minute.

| phase, s | half | 90% | the last | the limit | the last among 18 |
|---|--:|--:|--:|---|--:|
| The first start, until every copy was healthy | | | 9.8 | | 2.5 |
| A survivor has given up its links to the site | 1.2 | 1.7 | 2.8 | 1 s of silence | 1.1 |
| A database is active again, of 779 | 2.3 | 3.2 | 4.7 | That, etcd's election of 0.5 to 1 s beside it, and two round trips to etcd | 1.4 |
| A survivor has activated all of its own | 3.1 | 3.8 | 4.7 | The same | 1.4 |
| A returning server has started | 1.4 | 1.6 | 1.6 | | 0.4 |
| Its copies have caught up | 20 | 21 | 27 | The log that it missed, at the [budget for the link](../docs/operating/sites.md#when-it-returns). Not counted | 14 |

106 databases took over the promised 3 s. Three of the last four survivors were losing 3 to 5 of their 8 cores to other tenants just then. The actives went back between 53 and 96 s after the return.

| the median server, of 8 cores | before the loss | a survivor, 10 to 88 s after it | the same, 80 to 148 s after the return |
|---|--:|--:|--:|
| Cores computing in Candor, and in its calls to the kernel | 1.5, 0.7 | 2.7, 1.0 | 1.7, 0.8 |
| Busy cores of the machine, with the tunnels | 3.9 | 5.5 | 4.2 |
| Idle | 2.7 | 1.7 | 2.7 |
| Stolen, and the most on any server | 1.0, 5.2 | 0.7, 4.8 | 0.8, 5.2 |
| Candor's threads that waited for a core | 2.4 | 6.1 | 2.7 |
| Share of the time with the disk busy | 49% | 35% | 48% |
| MB a second written, and sent | 67, 130 | 27, 77 | 72, 139 |

## Why it collapsed

**The survivors computed more, and served a third as much each.** One was profiled for 10 s before the loss and during it. Its sessions' threads went from 0.8 cores to 2.3, and its handshakes from 0.2 to 0.7.
Those of its copies stayed at about 0.9. So the time went to letting clients in and refusing them. The drivers' machines had cores to spare: 2.3 idle of 6, in the median.

There were 64 million retries: 24 million for a broken connection, 24 million for "too busy", and 15 million for a connection that was turned away.

**The balancers broke the connections of all 100 survivors, 8,578 times in all,** since `/readyz` had missed three checks. Each time, all of that driver's clients there had to log in again. That fell off only after the return.
Among 12 servers under the same balancer it never happened. The rest is guesswork, and none of it was tried:

- A check that is given up closes its connection, so the next needs a handshake. The admin port's handshakes have one thread, of low priority, which a crowded node may starve. The round trips were also long: 100 ms at the p99.
- A balancer that never breaks a connection might have avoided the loop. It would leave a silent site's clients waiting for their own time-outs.
- All test users share one password, so [one node is asked about every stranger's login](the-collapse-after-a-sites-loss.md#what-stands-in-the-way).

The servers' metrics would have said more. The script that was to scrape them was called wrongly in this run, and left none.

## Six idlers

A minute after the last reading, 709,994 idlers knew how many messages their inboxes had. Six, of three drivers, knew of one more than had been read. The run cannot tell two causes apart:

1. A delivery that the driver had given up was saved only after its inbox had been read. Then the idler was right, and the driver's check is wrong.
2. The idler was never told of an expunge. That would be a wrong answer of the server.

All six were among their driver's first 200 users of 8,000. Those are read first, while the fleet is still loaded, but they are also the busiest. The driver should read such an inbox again before it complains.
That all six had one too many speaks for the first cause, since lost news would also have hidden deliveries. It does not prove it.

[Idlers behind a relay](bugs/idlers-went-deaf-behind-a-relay.md) do not explain it, by reading. That deafness ended when the node reached etcd or any copy again, and the lost site had returned before this count.
The run was not repeated. Whatever loses a notice now delays an idler by two minutes at most.

## Wrong guesses

- That the driver was half of the collapse of run 1. Under a sound one, run 2 was as bad.
- That a pass on 18 servers foretold one on 150. The machines' own waits grew fivefold in between, so the run does not separate the size of the fleet from the speed of its network. A run on 48 might have shown the loop at a third of the cost.
- That making the accounts takes seconds. It took 14 s among 12 servers, and 50 to 240 s among 150.
- That no crowded site would pass for a far one any more. None did among 18, but among 150 that was the reason for 94 switchovers.
