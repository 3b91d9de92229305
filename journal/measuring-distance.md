# Measuring the distance between sites

**Problem.** With one of three sites 60 ms away, a third of the actives began there, and the detector suspected its healthy nodes. After a near site was lost, the far nodes voted against a healthy near one.
The first design had a setting that names the far sites. A setting can be forgotten, and goes stale when a route changes.

## Choices

| question | chosen | not chosen |
|---|---|---|
| What is measured | Twice a second, a ping to one node of each other site, in turn. The distance is the least of 5 s | The partners' pings alone: a site may have one partner, whose sickness would pass for distance, or none |
| What the detector allows | Three times the distance, since a ping can queue behind mail that takes several round trips | Once the distance |
| Which site is far | One that is 20 ms away, and four times as far as another. The figure outlasts a site's loss, so the far one stays far | Any beyond a fixed limit: three sites that are all far apart have no better place |
| How a far node learns it | Near nodes say so when they answer its probe. Release 0.4.0 sends no probe, so it never gets that word | Inferring it: all sites look far both from the one far site and among three distant ones |
| Who moves an active | A near passive asks for it, as for a return to the preferred copy | The planner's preference: that is a write for each database, and must be undone if the distance changes |

Distance changes only orders of preference: among successors, candidates, stand-ins, witnesses and the keepers of passwords. The rules for commits, failovers and votes are untouched.

## Figures

    candor-bench fleet --nodes 9 --actives 3 --rate 150 --users 200 --far-site-ms 60 --faults healthy,site --seconds 20

One run of a lightly optimised build, in network namespaces, on 16 cores ahead of other work. The near sites are 3 ms apart. Times are in ms, for their clients. No run of the old build was made beside it.

| | save: median, p99 | open: median, p99 | actives in the far site | suspicions |
|---|---|---|---|---|
| All sites up | 15.5, 29.0 | 5.9, 13.4 | 0 | 0 |
| A near site is lost with etcd's leader, and returns | 132, and 672 from 3 s on | 66, and 274 from 3 s on | 0 | 0 |

With a near site lost, everything was served again after 3.9 s, which misses the 3 s of three near sites. Each step of etcd's election and of a failover then crosses the long link.

**Wrong guesses.** That a far third copy needed a new rule: a disk that was late once already had its stand-in told at once. The change spares only the first wait of each epoch.
That saves and reads were all that crossed the link: in this run logins took 77 ms at the median, since a keeper was often far.

## A crowd is not a distance

**Wrong guess.** That no queue can raise the least round trip of 5 s. On [48 servers](a-rehearsal-on-48-servers.md) the two sites that were left were both so crowded that it passed 20 ms.
The lost site's last figure stood at a few ms, so each found the other far, and 1,234 switchovers followed. Eight clusters of six nodes on four cores showed the same within a minute.

| option | outcome |
|---|---|
| The least of ten minutes | Not chosen alone: a route that really grows would go unnoticed for that long |
| Compare with round trips inside the own site | Not built. It shows only this site's crowd, and a site may have one node |
| The figure that decides falls at once. It rises when all round trips of 5 s are within a quarter of their least, or after ten minutes | **Chosen.** A longer way adds the same time to each, and a queue does not |

The detector's allowance still follows the least of 5 s, since a crowded site's nodes should not be suspected either.

## Limits

- A node that starts while one near site is down cannot tell that the third is far.
- Among only two sites none is far.
- An operator cannot keep an active in a far site.
