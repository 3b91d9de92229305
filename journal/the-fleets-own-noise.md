# The fleet's own noise

**Problem.** One threshold served all machines. On quiet ones a vote took a spell of 150 ms, seen at ticks of 60 ms, before the switchover began.
On [150 noisy ones](many-machines.md) the same rule made 470 switchovers a minute without a fault. A later rule excused stalls of under 2 s, once a quarter of the nodes had had one.

## Quiet machines

A spell under 150 ms is a *hiccup*. A judge that has made 1,000 ticks, which is a minute under load, votes at three times the longest hiccup of the last two minutes: at least 50 ms, and at most the old 150.
So one wait of 50 ms puts a cluster back under the old rule for two minutes, and a test's short or idle cluster never leaves it. While a partner is silent, such a judge looks again every 20 ms, without further pings.

Pinging every 20 ms was not built: it triples the 200 frames a second that each busy node sends.

## Noisy machines

Every node hears every vote, so each knows the length and the worst wait of every suspicion that has passed. A suspect keeps its actives until it exceeds, in either figure, twice the third worst of the last half hour.
Those three must be on other nodes, and have begun 10 s apart, so that one event does not count thrice. Nothing over a minute long, or with a wait of over a second, is excused.

A rank was chosen because its rate of false alarms does not depend on the noise. Among n stalls, the next is among the worst three with a chance of 3/n, so that happens thrice in half an hour at any size and any rate.
The factor of two removes most of those. Votes and suspicions are as before: only the move is withheld.

## Figures

`health::tests::noise` runs real detectors on simulated machines, 3 ms apart. The noise is a model, since no trace of the 150 was kept: robberies of 1.5 s at the median and 15 s at p99,
in which a machine stands still for 40 to 240 ms at a time. Some machines are robbed ten times as often as the median one. The rate gives 19 suspicions a minute, where 470 switchovers imply about 15. It was not tuned afterwards.

| | before | after |
|---|---|---|
| Quiet, 3 nodes: from a pause or a hung disk until its passives act, median and worst of 20 | 215, 241 ms | 112, 121 ms |
| 4 nodes | not run | 99, 124 ms |
| 12 nodes | not run | 74, 100 ms |
| 150 noisy nodes: switchovers in each of the first five minutes | 288, 492, 668, 377, 145 | 288, 257, 32, 1, 0 |
| In the next 15 minutes, a minute | 195 | 2.0 |
| A pause and a hung disk in that fleet, until the passives act | not run | 533, 601 ms |

On the real programs, lightly optimised, one run each:

- `candor-bench fleet --actives 4 --rate 500 --users 150 --faults healthy,pause --seconds 62`, on 16 cores ahead of a load of about 200. Nothing moved without the fault. The paused node was a suspect after 148 ms,
  and its four databases were active elsewhere after 196 to 217 ms. **That misses 150 ms.** The judges voted at 120 ms of silence, so they had seen hiccups, and the switchover took 48 to 69 ms, not the 25 that were assumed.
- Eight nodes at 60 operations a second each, beside eight of 7e042158, at loads that rose from 100 to 230 on 32 cores. There were 36 takeovers against 33 in some seven minutes, and both runs ended with operations that had timed out.
  That shows no gain. Only two and four suspicions came about, which is too few for stalls to count as common. The gain among 150 has been shown only in simulation, on one seed.

## Limits

- A fleet that has just started learns for two or three minutes, at the old rate. A node that restarts forgets, and takes over from suspects that the others would excuse.
- In a noisy fleet a real sickness that is no worse than the noise stays for up to a minute.
- One or two noisy nodes among quiet ones still lose their actives, and get them back within two minutes.
- Among quiet machines, the first wait of 50 ms in two minutes moves a node's actives, even if it never recurs.
- An idle cluster pings twice a second, and still takes about 0.8 s. Nobody waits meanwhile.
