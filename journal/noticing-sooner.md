# Noticing a sick node sooner

**Problem.** A vote took [0.7 s of strikes](slow-machines.md), and nearly all long waits beside a sick server fell in that time.
A disk that stalls for 0.4 s in every 5 never got there. The aim: 300 ms, and no move without a fault.

**Traces.** A throwaway build wrote down each judge's ticks, pings and answers, on 32 cores at a load of about 30 to 75. Each detector
was replayed on them, with two votes for a suspect. The strikes' row is what the nodes really did.

- *Sick*: one run of `candor-bench fleet --rate 500 --users 400 --seconds 8`.
- *Starved*: the same at its full rate with no fault, with waits of seconds. Any suspect there is a wrong one.
- *Tests*: 110 black-box tests, 9,000 node-seconds. A few of them do pause or cut off nodes.

| detector | 100 I/Os | stalls | a tenth of the processor | pause | suspects when starved | in the tests |
|---|--:|--:|--:|--:|--:|--:|
| 0.7 s of strikes | 896 ms | never | 949 | 806 | 0 | 5 |
| one wait of 150 ms | 192 | 179 | 659 | 195 | 4 | 9 |
| one wait of 250 ms | 314 | 308 | 1,179 | 317 | 1 | 9 |
| a spell of 150 ms | 192 | 179 | 205 | 195 | 4 | 16 |
| and twice any of the last 30 s | 192 | 179 | 205 | 195 | 2 | 6 |
| three times | 192 | 179 | 277 | 195 | 0 | 6 |
| four times | 192 | 179 | 361 | 256 | 0 | 6 |
| **three times, and 300 ms in a node's first 30 s** | 192 | 179 | 277 | 195 | 0 | 5 |

A *spell* is a run of waits of 25 ms or more, for pings or the log, with breaks of 90 ms at most. The constants were chosen on these
same traces. The replay merged the 150 ms of delay with the stalls before it, so that fault has no figure.

**Chosen.** The last row, beside the strikes, which still find what a noisy fleet hides. The product is stricter than the replay: the wait must also
earn a strike, and the judge must have written its own log during the spell. So an idle cluster is judged as before.
Packet loss now brings the vote at the first tick over 2%. Two judges had that figure after 219 ms, where the votes took 572, and never in the other traces.

A login also gives up on a keeper that becomes a suspect. Beside a paused node, users of other databases had waited 1.06 s. That gain was not measured by itself.

**Result.** The longest wait in ms, one run each of the *sick* command, on tmpfs on that crowded machine. The later build has other changes too.
Nearly every p99 to save was over 50 ms, also without a fault (50 before, 60 after).

| | no fault | lies | 100 I/Os | stalls | delay | loss | processor | pause |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| before | 96 | 88 | 860 | 438 | 976 | 168 | 779 | 1,095 |
| after | 118 | 91 | 384 | 319 | 366 | 180 | 335 | 380 |

**At the full rate.** Then one fleet at a time had 32 quiet cores: three runs of 3026e52c in turn with three of 633bdd2. Both kept up with 7,080 operations
a second. These are the medians in ms, with 633bdd2 first. Every run's figures are in `git show ec6ae22c:docs/reference/performance.md`.

| | no fault | 100 I/Os | stalls | pause | kill |
|---|--:|--:|--:|--:|--:|
| p99 to save, affected databases from 0.5 s on | | 249, 89 | 361, 57 | 271, 48 | 92, 55 |
| p99 to open, the same | | 203, 36 | 68, 29 | 336, 30 | 72, 31 |
| p99 to save, all databases and the whole window | 41, 38 | 184, 107 | 217, 61 | 283, 81 | 100, 58 |
| the longest wait | 214, 128 | 1,009, 619 | 435, 331 | 1,043, 549 | 355, 243 |

- This is the gain of everything between the two commits, [reads in one round trip](reads-in-one-round-trip.md) among it. The detector was not timed by itself.
- Saving still missed 50 ms on the affected databases in 9 of 12 windows. Without a fault its p99 is already 33 to 72 ms, on a floor of 9.2,
  so sooner votes alone leave little room. Where that time goes was not profiled.
- The low rate had promised more. Its longest waits were 384 ms at 100 I/Os and 380 in a pause. Here they were 279 to 839, and 478 to 566.
  The times of the votes were not recorded, so it is open whether noticing or moving took longer.
- The traces' "never" for stalls did not hold here: 633bdd2 too moved all 16 actives within the 23 s, in every run.
- No active moved without a fault, even in the second run, when the machine's host was busy and the p99 to save doubled. That is only 75 s of evidence.

**Wrong guesses.**

- *The oldest unanswered ping tells how long a node has been silent.* Seven simulated scenarios failed on that. One lost ping between idle ticks
  looks like 500 ms of silence. Each ping now counts for one busy tick at most.
- *Three or four fleets fit on 32 cores.* One takes ten cores or more, with its clients' handshakes and the delay line. Side by side they waited for
  5 to 23 s, with this release and with 633bdd2, so those runs say nothing.

**Limits.** The first stall of 150 ms after 30 quiet seconds moves a node's actives, even if it never recurs. After a spell of over 100 ms on any partner, noticing takes over 300 ms.
