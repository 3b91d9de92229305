# Placement: how many partners a node has

**Problem.** A first run on 150 servers paused ten neighbours, and 153 databases waited: placement knew no racks.
A new one must also settle a node's *partners*, the nodes that it shares a database with. More partners rebuild a dead
server faster, since more nodes have its data. They also make more *copysets*, the triples that hold a database, so
three failures are likelier to meet one (Cidon and others, "Copysets", USENIX ATC 2013).

**Figures**, from `cargo run -p candor-planner --example partners`, which runs the real planner. 150 servers in 15 racks
hold 2,400 databases of 200 GB. The rest is assumed: a node sends or receives 135 MB/s (the pacer's measured cap), only a
database's active sends, 5% of servers die a year, and a rebuild begins after 30 minutes.

| partners | copysets | rebuild, minutes | three at once share a database | losses a year, independent deaths |
|---|---|---|---|---|
| 6 | 150 | 216 | 0.027% | 1.2e-8 |
| 12 | 300 | 124 | 0.054% | 9.6e-9 |
| 18 | 450 | 89 | 0.082% | 8.7e-9 |
| 24 | 600 | 77 | 0.109% | 9.4e-9 |
| 30 | 750 | 68 | 0.136% | 9.8e-9 |
| **36** | **900** | **55** | **0.163%** | **8.8e-9** |
| 48 | 1,200 | 49 | 0.218% | 1.0e-8 |
| 96 (a copyset for each database) | 2,399 | 26 | 0.435% | 1.0e-8 |

The rebuild is the mean, over the 150 servers, of the time that the busiest sender or receiver needs.

**Decision: 36**, the fewest that rebuild in under an hour. Independent deaths decide nothing: the shorter rebuild and
the added copysets cancel. Deaths together, as after a power cut, favour few copysets, and are far likelier than 1e-8 a year.
A loss then takes two or three databases instead of one, so the mail lost on average is the same.

**Wrong guesses.**
- I expected 30 partners to do: 16 actives among 30 nodes. But what counts is the busiest sender, and a copyset with four
  databases often leaves three of them on one survivor.
- A bound of 48 or 56 partners during later moves was too tight: refilling an empty server either broke the bound or
  left the fleet uneven. It is 64.

**Drift.** A rebuild goes to 48 different nodes, for speed, and so splits copysets. Rebalancing joins them again where
it can, but not all:

| servers replaced | 0 | 1 | 10 | 40 | 150 |
|---|---|---|---|---|---|
| most partners | 36 | 42 | 51 | 54 | 55 |
| copysets | 900 | 909 | 1,020 | 1,378 | 1,663 |

**Links.** Log and repair flow only between partners, so 64 bounds those links in a fleet of any size. Calls still go from any
node to any active, and all links are still opened at the start.

**At 1,000 servers** with 16,000 databases, the first placement takes 0.25 s. A plan takes 17 ms, 57 ms with a rack of 20
dead, and 0.3 s with a quarter of the fleet dead (a build with assertions, on a busy machine).

**The first placement is part of the format.** Each node derives it from `first_racks` in its config, so that it needs no
coordinator to find its copies. A test pins it. A node's `rack` is kept apart from that, so that it can be changed, or given later.
