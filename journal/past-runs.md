# Past runs

Comparisons of one commit with the next, by the method of [performance.md](../docs/reference/performance.md).

## What keeping the log and the other safety fixes cost

Commit 78fa4cc against d253c31, which adds [log segments](log-segments.md), room kept on full disks,
and checks of who is speaking. They ran in turn on an idle machine, three times each. Every answer was right.
The windows are longer and the mail is less than elsewhere in that page, so compare these figures only with each other.

| Part | Figure | Before, each run | After, each run | Change of the median |
| --- | --- | --- | --- | --- |
| basic | Operations per core-second | 1,842; 1,999; 1,734 | 1,851; 1,607; 1,678 | **−9%** |
|  | A second | 7,143; 7,364; 6,593 | 7,095; 6,315; 6,413 | **−10%** |
|  | kB written / read | 111 / 90; 111 / 90; 110 / 90 | 112 / 91; 112 / 91; 112 / 92 | **+1% / +2%** |
| provider | Operations per core-second | 4,959; 4,789; 4,354 | 4,375; 4,123; 4,335 | **−9%** |
|  | A second | 16,047; 15,680; 14,428 | 14,593; 13,811; 14,491 | noise (−8%) |
|  | kB written / read | 25.1 / 23.4; 25.1 / 23.6; 25.1 / 23.9 | 25.4 / 24.3; 25.1 / 24.3; 25.0 / 23.6 | noise / **+3%** |
| lies | p99, ms | 15; 15; 23 | 17; 25; 28 | **+10 ms** |
|  | Operations per core-second | 1,064; 1,023; 965 | 1,006; 910; 901 | **−11%** |
|  | kB written / read | 113 / 134; 115 / 132; 114 / 135 | 117 / 149; 125 / 187; 125 / 187 | **+9% / +40%** |
| kill | Back after, ms | 28; 39; 37 | 35; 37; 80 | noise |
|  | p99, ms | 14; 20; 18 | 21; 22; 41 | **+4 ms** |
|  | p99 in the second of the kill, ms | 51; 70; 59 | 62; 52; 101 | noise (+3 ms) |
|  | The worst later second's p99, ms | 36; 31; 31 | 32; 32; 96 | noise |
|  | Operations per core-second | 1,555; 1,366; 1,395 | 1,392; 1,361; 1,196 | **−2%** |
|  | kB written / read | 89 / 79; 88 / 78; 88 / 79 | 108 / 139; 108 / 137; 106 / 140 | **+23% / +76%** |
| storm | p99, ms | 18; 22; 28 | 23; 25; 73 | noise (+3 ms) |
|  | Affected reads' p99, ms | 17; 26; 129 | 24; 27; 159 | noise |
|  | That of the first second's, ms | 31; 56; 283 | 46; 104; 537 | noise (+48 ms) |
|  | All repaired after, s (– is later than the window) | 17; –; – | –; –; – | not known |
|  | Operations per core-second | 979; 874; 867 | 897; 869; 867 | noise |
|  | kB written / read | 124 / 145; 125 / 146; 126 / 152 | 136 / 200; 137 / 194; 137 / 192 | **+10% / +33%** |

"Noise" means that the median after lies within the range before. A p99 is of all saving and opening unless the row
says otherwise. The faults ran at 3,000 operations a second. The host was by far the busiest during the third run after.
An earlier comparison, with dadd5a7, showed no change in the basic mix, 7% fewer operations per core-second in the
provider mix, and 23% to 49% more bytes read during faults.

- **A healthy cluster moves about the same bytes as before**, within 3%.
- **Both mixes get about 9% fewer operations per core-second.** The size is uncertain: the ranges overlap, and the runs
  before differ by up to 15% among themselves. The provider mix lost in both comparisons, so its loss is probably real.
  A profile from the earlier comparison put about 1% on the new checks in `replica` and the keyed hashes. The rest is not explained.
- **A fault costs more bytes, by design.** While one copy is down or unsound, the others copy their log to segments.
  With the node down for 13 s, the cluster's files ended 1.1 GiB larger. Reads during faults have grown again since
  dadd5a7, and the cause has not been measured.
- **The limits for faults held in every run**, but the p99 is higher with lies and with a kill. A storm's first second
  was slower in each pair of runs, although its median counts as noise.

To repeat it, run this in a checkout of each commit, in turn. The faults run at 70% of `--highest-rate`.

    cargo build --release
    scripts/compare --logs logs --seconds 20 --data-mib 1024 --highest-rate 4285 \
        candor:basic candor:provider candor:lies candor:kill candor:storm

## What the later fixes cost

Commit 509fc70 against 3c92256, in turn on an idle machine, with `scripts/compare --seconds 20 --data-mib 768 --cache-mib 64 candor:basic`.
Only that mix was run, without an archive or scripts. The ranges overlap, but two earlier comparisons also lost 3 and 5%, so a small loss is likely.

| Figure | Before, each run | After, each run | Change of the median |
| --- | --- | --- | --- |
| Operations per core-second | 1,683; 1,535; 1,618 | 1,450; 1,580; 1,549 | −4% |
| A second | 6,748; 6,159; 6,450 | 5,814; 6,266; 6,215 | −4% |
| p99 of saving, ms | 29; 35; 32 | 41; 31; 31 | −3% |
| kB written / read | 111 / 94; 110 / 94; 109 / 95 | 111 / 98; 110 / 95; 109 / 96 | 0% / +2% |

## Earlier builds beside c6be4ef8

Compare these with c6be4ef8's sick server and basic mix, which are in `git show c1b8ebd9:docs/reference/performance.md`.
Commit 633bdd2 took four of the sick server's windows on another machine of the same kind, whose host was quiet:

| Fault | Affected: p99 to save | All: p99 to save | to open | Longest wait |
| --- | --- | --- | --- | --- |
| None | | 41; 42; 44 | 40; 39; 39 | 160; 140; 166 |
| 100 I/Os a second | 525; 441; 336 | 556; 331; 302 | 94; 43; 78 | 1,314; 1,217; 1,065 |
| Stalls | 324; 283; 298 | 201; 146; 187 | 32; 39; 45 | 439; 430; 439 |
| Paused | 278; 754; 276 | 215; 1,433; 250 | 293; 1,238; 249 | 1,105; 1,965; 1,090 |

| Basic mix | Operations per core-second | A second | p99 to save and open, ms | kB written for each |
| --- | --- | --- | --- | --- |
| Candor at 633bdd2 | 1,597; 1,688 | 6,437; 6,645 | 28; 27 | 110; 107 |
| Candor's first version, 1d81ed6 | 1,089; 1,108 | 8,706; 8,897 | 23; 20 | 165; 163 |

- **At c6be4ef8 a core does 4 to 17% less than at 633bdd2.** [Packing the ends of bodies](shared-tails.md) trades work for space.
- The first version has no scrubber and no read-back, so it checks less.

## What was last measured at 6eb64c9

These have not been run since. `git show 3e239de9:docs/reference/performance.md` has every run, with those of sick servers on three separate machines.

- Cyrus with three copies did 138 operations of the basic mix per core-second, Dovecot 556, and Candor 1,765.
- The highest rate with a p99 of 50 ms was 1.16 times Dovecot's, against an aim of 1.5. Candor then moved half of what the disk does in large pieces.
- Without checks of pages, read-back and scrubbing, a core did 3% more, and the disk read 22 kB an operation in place of 93.
- In steady delivery and deletion, single seconds had a p99 of up to 57 ms, and in 60 s the files levelled off in one run of three.

## A storm that stopped the mail once

In one of three runs of `candor-bench fleet` at c6be4ef8, the storm's window had a p99 of 24 s to save. The sick server had lost its actives while the storm was being prepared.
The machine's cores waited 1,040 s for their host during that run, against 30 s in the run that met every limit. Nothing says when they waited, and the nodes' logs were not kept.
So neither a starved machine nor a fault of Candor's is ruled out. Run it with `--logs` next time.

One such run of 0f838550, at a load of about 70 on 32 cores, had waits of up to 17 s and 77,043 retries. The other databases waited as long as the affected ones, and the longest waits were those
of the window's first seconds, before the pages were lost. The nodes had answered "too busy" while the storm was being prepared. That points to an open loop on a starved machine. No run without the storm was made beside it.

That control has since been made, at fb407777, with four nodes at 1.5 times their share and a load of 140. With no fault at all, waits reached 13 s, with 69,155 retries, and after a kill 27 s.
The driver began operations up to 1.8 s late. It closes all of a user's sessions at a refusal, so each refusal brings new logins, and the overload feeds itself.
So a starved machine makes such a stall without a storm. [On a quiet one](where-the-time-goes.md#with-cores-of-their-own) the one storm that was timed made none.
