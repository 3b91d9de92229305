# Five searches for broken promises

**Problem.** The first simulation shared its author's blind spots: it passed 8,000 seeds while a restored
coordinator could lose mail. A storage engineer would not take it as evidence.

**Chosen: searches that fail in different ways.** The black-box suite was written from the requirements and the
documents, without sight of the code. The table counts the first 38 bugs. [bugs/](bugs/) has those, and all found since.

| search | what only it sees | bugs found | that could lose mail, or show it wrongly |
|---|---|---|---|
| named black-box tests: FUSE disks, namespaces, etcd | sockets, clocks, the real coordinator | 6 | 0 |
| all those faults mixed at random (`tests/soak`) | what an operator would be told | 6 | 1 |
| the simulations of a cluster and of a store | rare timings, with the real state machines | 8 | 4 |
| the model | every order of events, in a small world | 2 | 1 |
| 20 fuzzers, with checksums made right again | what lies behind a checksum | 7 | 0 |
| reading the code as an adversary | what no test was aimed at | 9 | 3 |

**What we learned.**

- Real processes found mostly stalls and false accusations. The searches from inside found all the losses but
  one. Neither kind could replace the other.
- Two of the losses of mail, a fork and a hang needed a restored coordinator. It is the weakest part of the design, because a copy
  that restarts has only the coordinator to remind it of its promises.
- The simulation has not run dry. The last 320,000 seeds found four more bugs, each under several faults at once.
  The 1,500 that CI runs guard against regressions, no more.
- Defences hide each other. With the sync or the distrust of restarted disks switched off, the commit positions
  noted in etcd still stopped the loss, so those sabotage tests take etcd down first.

**The last search of fresh seeds** had the idle time of a busy machine. That is far from the 100,000 of `cluster`, and 20,000 each of `forced` and `moving`, that should pass.
None of its failures lost mail.

| search | on 150d936, from 28,000,000 | near be4b688, from 28,100,000 | failed, and fixed | still fails |
|---|---|---|---|---|
| `cluster` | over 2,000 | 6,250 | | [28,101,169](bugs/two-stray-roots-close-an-empty-copy.md) |
| `moving` | under 2,000 | 6,500 | [28,000,229](bugs/paused-active-finished-a-move-on-old-word.md) | [28,102,651](bugs/two-stray-roots-close-an-empty-copy.md) |
| `forced` | under 2,000 | 10,750 | [28,001,633](bugs/diverged-copy-kept-an-active-in-doubt.md), [28,107,376](bugs/checker-did-not-know-a-selected-folder.md) | [28,103,401](bugs/diverged-copy-outlasted-the-search.md), [28,104,994 and 28,110,301](bugs/interrupted-forcing-needed-a-second-order.md) |

A last 1,750 to 2,000 of each, from 28,200,000 on d95ee8a, found [one more](bugs/late-offer-kept-a-sound-copy-out.md), which is fixed.
Later, 2,000 of `forced` from 29,000,000 on b899343 met two of those open waits again: [29,000,169](bugs/diverged-copy-outlasted-the-search.md) and [29,000,949](bugs/interrupted-forcing-needed-a-second-order.md).
On 8774242, from the same start, ran 7,000 of `cluster`, 8,750 of `forced` and 4,500 of `moving`. Four failed, all as waits: 29,000,949 again, [29,001,801](bugs/move-waited-beside-two-empty-copies.md) of `moving`,
and [29,001,343 and 29,002,114](bugs/diverged-copy-outlasted-the-search.md) of `forced`. With 150 s to heal, as an experiment, those two pass every check.

The search before it:

| search | on ca4d6e9 | on 63411c4 | failed |
|---|---|---|---|
| `moving` | 4,000 from 27,000,000 | 1,500 from 27,004,000 | |
| `forced` | 5,000 from 27,000,000 | 1,000 from 27,005,000 | [27,005,080](bugs/diverged-copy-was-a-last-source.md). With its fix, 750 from 27,010,000 passed |
| `cluster` | 1,000 from 27,000,000 | 1,500 from 27,001,000 | [27,000,991](bugs/one-tick-passed-for-a-hang.md) |
| `store` | 500 from 27,000,000, with 97,906 faults | | |
| `deep` | 4 of its 19 searches: the archive's, two restores and two restarts, three liars, and two failovers with an acker change and a liar | | |

On ca4d6e9, 205 of 212 [proofs](promise-check.md) passed. The other seven skip themselves, or take a step for granted that a fix prevents. They passed with that step changed.

**A failover that looked slow.** With a flood of 3 MB messages, mail twice took 3.2 to 4 s to flow again after
a kill, against a limit of 3 s, on a machine that was busy with other work. We guessed at a lagging passive.
The logs say otherwise: the flood alone writes about 700 MB/s, as every byte is written six times, and the test
waits for up to two deliveries in a row. The test is unchanged, and needs a disk that is not saturated by others.

| beside the test | link down to active | a 3 MB delivery from another process: median, worst |
|---|---|---|
| nothing | 5-10 ms | |
| 90 busy loops on 32 cores | 0.07-0.5 s | 0.17 s, 1.4 s |
| two writers that saturate the disk | 0.7-0.9 s | 1.1 s, 2.5 s |

With the disk saturated, a seeded copy also took over a minute to become healthy, since repair yields to mail.

**Options dropped.** A TCP proxy for partitions is easier to set up than namespaces, but its peer still gets
acknowledgements, and it cannot lose only large packets, which found a bug. Fuzzing raw bytes stops at the
checksum. Making a seed several times cheaper failed: it gained 1.5 times, and the rest is copying pages.

**Wrong guess.** A limit that we had written down as too unlikely to fix, the four runs of receipts, was met
within 100,000 seeds.
