# A fleet on a small etcd

**Problem.** Each copy asked etcd for itself. Twelve nodes made 13,000 to 17,000 calls in a cold start, and an idle node ten a second.
Each node also read its own record again whenever any node's changed. The figures here are from `candor-bench scale` on an overloaded machine, unless they say otherwise.

**The floor.** A database needs a read, a claim and a publication. Batched by node, that is some ten calls a node, and two or three messages for each pair of nodes.

| step | nodes | cold start | calls | messages to watches | etcd's CPU |
|---|--:|--:|--:|--:|--:|
| Before | 12 | 4.1 s and 5.4 s | 12,687 and 16,685 | 6,900 | 2.0 s and 2.6 s |
| Four lanes a node, each sending what has gathered once its last batch is answered. Polls and votes in one frame a node | 20 | 3.9 s | 2,177 | 4,211 | 1.4 s |
| The same, at a load average of 190 | 48 | 32 s | 45,596 | 89,118 | 11.4 s |
| Requests also gather for a while after a start, at a load average of 60 | 48 | 6.1 s | 4,341 | 13,213 | 2.6 s |

The last two differ in load too, so that gain is overstated. With it, a later run of 20 nodes took 6.6 s and 3,232 calls, so at that size it may gain nothing. The batched polls were not measured by themselves.

**Wrong guesses.**
- That batches grow by themselves when etcd is slow. At 48 nodes they did not grow enough: claims timed out, and were made again.
- That a connection should simply outlast a time-out. One that died silently must go at once. So a late call is followed by a status request, which needs no leader, and only a connection that answers nothing is dropped.
- That heartbeats and etcd were most of an idle node's cost. With dozing links it is the same among 20 and 48 nodes, but still 5% of a core, where the aim was 1%.
  A trace 75 s after the start showed the pings to the six partners still at their busy rate, and 340 `statx` calls a second. Why they stayed busy was not found.

**Not built.**
- Pacing the lanes always, with an allowance for bursts: a failover's staggered claims could use that up.
- Watching only a node's own databases. The router, the planner and the status all read the others' records, and would need them from peers.
- No polling of etcd at all. The checks are only spread out, so that a fleet's total stays about the same up to 120 nodes.
- A switchover in one swap. As `bugs/return-deposed-an-active-as-etcd-filled.md` says, it changes the rule for every failover.

## Without the gathering

The gathering made a failover in a fleet's first half minute 2 s slower, and hid two causes. A call that got no answer in 250 ms went to the next member too, so a busy etcd got up to
three times the work. And every node watched every record while all were being written. These are 48 nodes on 32 quiet cores, with etcd on half a core, one run each unless two are given.

| gathering | watch opens | next member after | cold start | calls | a node killed at once |
|---|---|--:|--:|--:|--:|
| For starting copies only | At once | 0.25 s | Not in 40 s | 81,238 | |
| The same | Once its copies run | 0.25 s | 6.4 s and 3.1 s | 5,890 and 2,964 | 0.5 s |
| Half as long | The same | 0.25 s | 3.2 s | 3,886 | 0.5 s |
| None | The same | 0.25 s | 6.1 s | 8,363 | 0.5 s |
| For starting copies only | The same | 1.25 s | 3.1 s | 2,379 | 0.7 s |
| Half as long | The same | 1.25 s | 3.0 s | 2,640 | 0.4 s |
| **None** | **The same** | **1.25 s** | 3.1 s | 3,202 | 0.6 s |

The last was chosen, since it needs no telling of starts from failovers. The product waits 1.2 s, and only during the start. The earlier design was not run on that machine.
With the second row's settings, 150 nodes on those 32 cores did not start in 40 s. They used every core.

**An idle node** spends most on waking threads: some 200 times a second. Its pings were mostly at their idle rate, so blaming them was a wrong guess. Timers and heartbeats now share one
tick, and a node reads the clocks of the partners that it pings, so six links stay awake where ten did. It then took 1.6% of a core on the quiet machine. Before, it took 3.9% on an overloaded one,
so the gain itself is not known. Left are heartbeats that arrive, a `statx` for each log four times a second, and the memory watcher.

## The import

Each account took a commit: 200,000 took 72 s. Now the command deals the lines into 256 parts by slot, and a node creates up to 100 in a change: 2 million took 37 s.
A change tells only how many accounts it created, so a listing names those that exist. Finding repeated addresses by their hashes would have taken about 1 GB for 30 million.
