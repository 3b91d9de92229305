# Losing a site at peak

**Problem.** With `candor-bench fleet --nodes 9 --faults site --seconds 20`, service [took 5 s to resume](where-the-time-goes.md#the-loss-of-a-site-), and the site's return made saves wait 0.5 s and opens up to 4 s.

## Where the time goes

These are the nodes' own logs from six runs on 32 quiet cores, in seconds after the loss. The site takes etcd's leader along.

| step | first | last | limit |
|---|--:|--:|---|
| One of the three nodes is a suspect | 0.80 | 0.90 | Each silent node hides the others, and a judge has one vote |
| Their links are given up | 1.02 | 1.05 | 1 s of silence |
| The 48 databases are claimed | 0.81 | 1.20 | That, and etcd's election: 1 to 2 s by default, and half that as advised |
| They are active | 0.84 | 1.29 | |

So the failover is within 0.3 s of its limit. **The rest is the backlog.** A client whose sessions all wait opens another, so some 6,000 operations each bring a TLS handshake and a login, beside the lost site's own clients.

## What changed

| change | by itself |
|---|---|
| A late call to etcd is made again once there is a new leader (`etcd::elections`). A member passes a write to the dead leader and never answers, so the call lost its 1.5 s and a pause of 0.25 s | Such a swap failed at every try for 30 s, and now succeeds. It was not timed in the fleet |
| A new epoch ends a call's pause | [0.2 s](round-trips-of-a-failover.md) |
| A node sends a site at most 25 MB of old log a second | The table below. Among 150 servers the default budget is already half of that. Among nine it was 208 MB |

One run for each row, with the nodes and the driver sharing all cores, and with the newer pace for connections. The cap was tried as `--site-catch-up-mbit 1200`. The p99s are in ms, to save and to open.

| rate | etcd | cap | all served, s | from 3 s on | as it returns | driver late, p99 | caught up, s | returning nodes suspected |
|---|---|---|--:|--:|--:|--:|--:|---|
| Full | default | no | 6.7 | 2,800 / 4,800 | 3,400 / 4,300 | 2,900 | 2.7 | Yes |
| Full | advised | no | 4.0 | 940 / 1,200 | 870 / 850 | 810 | 1.8 | Yes |
| Full | advised | yes | 3.6 | 540 / 490 | 460 / 440 | 570 | 5.3 | No |
| Full | default | yes | 3.5 | 240 / 200 | 280 / 250 | 250 | 4.6 | No |
| Two thirds | advised | no | 2.4 | 24 / 13 | 170 / 140 | 85 | 1.5 | No |
| Full, on two cores a node | advised | yes | 16 | 1,000 / 9,800 | 3,200 / 7,000 | 930 | 4.8 | No |

- **Nine nodes and their driver do not fit on 32 cores.** The waits follow the driver's own lateness. In the two capped runs the p99 was 25 to 54 ms to save and 12 to 34 to open, from the fifth or sixth second until the return.
- The first two runs also waited 10 s for their host's cores, against 1 to 2 s in the others. So the cap's gain is overstated.
- Two cores are too few for 1.5 times a server's share, and the backlog never drained.
- etcd's settings made no difference here, since the links take 1 s anyway.

**With four cores for each of six nodes** (`--cores 4`), the driver keeps up. These three runs have all the changes, the full rate and etcd's defaults. No older build ran beside them.

| | each run | aim |
|---|--:|--:|
| All databases active, s | 1.15, 1.36, 1.34 | |
| All served, s | 2.9, 2.4, 2.4 | 3 |
| From 3 s on | 46 / 33, 29 / 17, 30 / 20 | 50 |
| As it returns | 42 / 25, 26 / 15, 27 / 16 | 50 |

The 760 retries of each run were not traced, but those shown were broken connections. The window ends before the actives go back.

**A pause** in that fleet, at half the rate and after a quiet minute, made nobody wait over 134 ms, in one run. In a fleet under a minute old, whose judges are still patient, the longest wait was 306 ms.

**Not built.** Giving up a whole site's links sooner than one node's. It would gain up to 0.7 s when etcd's leader is elsewhere. But a hiccup of 0.3 s between two sites would then move a third of all databases.

**A wrong guess.** That the 5 s were mostly etcd's election and our time-outs.

## The run on many machines

**The question,** which one machine cannot answer: do 150 servers in three sites hold the full rate through the loss and return of one, at a p99 within twice the machines' own? [They did not.](the-full-size.md)

| machines | count | cores | site |
|---|--:|--:|---|
| Servers | 150 | 8 | Server `n` is in site `(n - 1) % 3 + 1`, and in one of 15 racks |
| etcd | 3 | 2 | One in each |
| Drivers, two to a machine | 75 | 6 | None: they outlast the loss |

Every machine needs `candor`, `candor-bench`, `etcd` and `etcdctl` on its `PATH`, this repository's `scripts/`, and clocks that agree. A server needs 10 GB of disk or more, and 20,000 open files.
All take the same file of settings:

    servers=($(seq -f mail%g 150))
    members=(etcd1 etcd2 etcd3)
    networks=10.0.0.0/8
    fleet=/srv/fleet data=/var/lib/site-loss out=/var/tmp/site-loss

Each step is `scripts/site-loss SETTINGS STEP`. Those with `&` keep running.

| | where | step | |
|--:|---|---|---|
| 1 | Anywhere | `setup` | Then copy `$fleet` to every machine |
| 2 | Member `n` of etcd | `etcd n &` | With the advised settings |
| 3 | Server `n` | `server n &` | |
| 4 | One driver | `prepare` | Waits until all is healthy, and gives site 2 etcd's leader |
| 5 | | `start=$(($(date +%s) + 600))` | The same number for all. With 330 s, eleven of 150 drivers were late |
| 6 | Driver machine `k`, from 0 | `drive $start $((2 * k)) $((2 * k + 1)) &` | Ends some minutes after the load, having read all mail back |
| 7 | Servers and etcd | `lose $start &` | Does nothing outside site 2 |
| 8 | Servers | `sample $start &` and `probe $start &` | For `scripts/time-table report`, once unpacked, and `scripts/probe-machines report` |
| 9 | One driver | `watch $start &` | |
| 10 | Servers and etcd, afterwards | `logs` | Then fetch every `$out` |
| 11 | Anywhere | `report */*.record` | Add `--by-second` for the course |

The record lasts 300 s. Site 2 is lost at 60 s and returns at 150 s, and its actives go back from 210 s on. In the report, the *longest* of the line `loss` is the time until all was served.
That line and `away` leave out the lost site's own clients, which first wait 3 s for their balancer.

**The loss** is a pause of the site's processes, and the return a kill and a new start. So nobody is told, but the kernels there still accept connections. To lose those too, cut the site's network for the same time.

**Sizes.** Waits are packed with zstd. Five minutes of 150 drivers fit in 64 MiB even if waits are spread evenly from 1 ms to 10 s, which a test holds. A packed log is cut at 150 kB.

**Not in the script:** the 30 million dormant accounts (`spread accounts` and `candor user import`, 6 minutes).

**Rehearsed** on one machine at a load of about 100, with six servers on `localhost`, 100 operations a second each, and 20 s of absence in 115. Every answer was right, with 231,000 messages read back and 600 idlers.
All was served 2.8 s after the loss, and the actives began to go back a minute after the return. The records took 72 kB. The waits say nothing: the p99 before the loss was seconds.
Under that load, sites were also taken for far, which moved actives.
Two shorter rehearsals had a load of over 300. In the first, a lead of 20 s was too short: four drivers began late, and one left no record, for a reason that was not kept. That cost its neighbour's too, which the script now prevents. The second passed.
