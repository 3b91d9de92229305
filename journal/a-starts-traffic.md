# A start's traffic

**Problem.** From 12 to 96 nodes, the bytes that a fleet sent at its start rose from 26 MB to 1.9 GB. A returning site is such a start. The aim was about linear growth, with the rule for votes unchanged.
**It is not met.** From 24 nodes up the bytes are down to two fifths, but they still grow with the square.

## Measured

`candor-bench scale --nodes N --idle-seconds 0 --etcd-cores 2` ran in a network namespace of its own, with 16 databases a node, ahead of other work on a busy machine. Each figure is one cold start, until all copies were healthy.
"Before" is fb407777, and "after" a lightly optimised build. The bytes are all that passed over loopback, with TCP's headers and the benchmark's own requests for the status.

| nodes | MB before | MB after | of that, from etcd | etcd's writes | its events, before and after |
|--:|--:|--:|--:|--:|--:|
| 12 | 37 | 21 | 6 | 739 | 2,936 and 4,870 |
| 24 | 122 | 50 | 10 | 1,461 | 1,757 and 2,197 |
| 48 | 493 | 192 | 38 | 3,051 | 8,240 and 8,251 |
| 96 | | did not start: see below | | | |

| change | what it gains by itself |
|---|---|
| A new connection carries its [32 KiB of ballast](bugs/path-that-loses-large-packets.md) only if a link to that process has died, and the process has been in reach since | 262 kB for each pair of nodes, counting the knock: 296 MB among 48, and 2.9 GB among 150 (calculated). That is nearly all of the gain above. A path that loses large packets from the start now gets one link, which dies |
| Votes name the voters once a frame | It removes the one term that grew with the cube. An earlier trial of this and the next saved 5 MB of 141 among 32 nodes, which is within the noise |
| From 12 voters on, a poll is repeated ever more slowly | Not measured by itself. Without it, a slow first start of 48 nodes sent 61 polls for each node and database, and a cold one 11 |
| A node's watch stays closed for as long as its copies keep starting | Nothing in the runs above, which were quick. It is for slow starts, where the watch opened after a fixed time and brought 70,000 to 200,000 events among 48. Not measured there |

**Wrong guess.** We first took the votes for the cause of the bytes, since each lists all voters. It was the ballast.

## What stands in the way

Each of these costs a node something for each other node or database. So a node's own traffic is linear, at 4 MB among 48, and the fleet's is not.

- **Every pair of nodes has a link,** since any node takes any client and any node may be the active.
- **A majority of the nodes saves each claim.** With 16 databases a node, that is at least 8 N² records, whatever the encoding. Only another rule for votes, or cells, can make that linear.
- **Every node lists and watches every record.** The router, the planner and the status read them. When a site returns, the other nodes' watches are open, so each gets every write.
- A count of the frames also showed each node asking each database one question at its start, and each activation asking every node what it has confirmed.

## A starved start collapses

| run | outcome |
|---|---|
| 24 nodes before these changes, at a load of 130 | A cold start took 92 s and 43,809 calls to etcd, against 1.6 s and 1,693 |
| 24 nodes after them, on two busy cores | Not online after 60 s and 39,975 calls |
| 96 nodes after them, on about 22 cores | Not online after 200 s and 829,706 calls, with 23,860 writes, 2 million events and 8.7 GB |

In the second run the nodes' calls to etcd timed out thousands of times, after 1.5 s each. Of 1,031 claims, 753 ended because the epoch was not published within 3 s, and were made again.
Each new claim is an event for every watch and a poll to every node, which is why events grow faster than the square. In a slow start of 48 nodes, three fifths of the calls asked for etcd's status, as each late call does.

Both limits should grow with the number of claims that have failed, which the record shows. That is not built.
