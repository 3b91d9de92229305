# A faster, steadier suite

**Problem.** `scripts/test` took 31 minutes with its build cached, and two of five submissions were refused for tests that failed by chance.
Only 12 tests ran at once on 32 cores, since they [shared one disk](test-schedule.md), and the product reacts to that disk's latency and free space.
The target is 15 minutes.

All figures below are from a 32-core virtual machine with a load of 25 to 150 from other work, unless they say otherwise. Counts and processor time can be trusted more than wall time.

## A disk for each test

| option | outcome |
|---|---|
| tmpfs | Not built. Candor judges it as "unconfirmed" and does not use io_uring there, so tests would leave the paths that users run |
| tmpfs for protocol tests, and a block device for fault tests | Not built. Making and mounting ext4 takes 13 ms, so two kinds would save nothing |
| ext4 on zram | Not measured: this machine refuses to add zram devices. Such a device would also outlast a killed runner |
| ext4 on a loop device over tmpfs, in a mount namespace | **Chosen.** The kernel frees all of it with the test's last process |
| The same with a journal | Synced 4 KiB writes took 0.44 ms, and 0.26 ms without. After a deletion and a sync, 388 of 500 MB were still held. The machine's own ext4 has no journal either |
| The same on huge pages | An empty one takes 68 MB and not 0.3. The first write of 500 MB took 0.4 s once and 2.0 s once, against 0.6 s |

The device in memory is no faster than the idle disk: 0.8 to 1.2 GB/s against 1.1 to 1.5, and 0.26 ms for a synced write against 0.19. It gains only by being private.

**The paths are the same.** After 300 deliveries and a verify, a node reported `direct` on both. Its threads had moved these KiB:

| | ring, read | ring, written | log threads | write threads |
|---|--:|--:|--:|--:|
| Machine's disk | 1,728 | 1,372 | 14,764 | 10,776 |
| In memory | 1,728 | 1,512 | 14,576 | 10,616 |

`test_memory_disk` keeps checking that.

**Timed tests** keep the real disk, and no longer need stages of their own. Their session gets a niceness of -15 instead. At a load of 80, the failovers after a kill
took up to 0.3 s, and up to 1.4 s amid large messages. The limit is 3 s.

## Where the time goes

We ran every tenth black-box test, 139 with results, ten at a time, in memory:

| CPU seconds of a test | tests | seconds | CPU seconds | MB written |
|---|--:|--:|--:|--:|
| Up to 1 | 51 | 118 | 46 | 106 |
| 2 to 4 | 39 | 370 | 91 | 933 |
| 5 to 14 | 18 | 325 | 147 | 6,658 |
| 15 and more | 31 | 895 | 1,380 | 73,879 |

So the processor is now the limit, and the fifth of the tests that run a load take 83% of it. One test of the sample took 327 s, and there are only two like it.
Scaled up, black-box tests take about 14,500 CPU seconds. The simulator and the model took 5,500 in the last record. That fills 32 cores for 10.5 minutes.
The timed tests take about 800 s in four places, and then 300 s alone: 8.5 minutes, beside the rest.

| change | gain by itself |
|---|---|
| Disks in memory | 75 tests that had a record took 1,039 s and no longer 1,249. They took 1,377 CPU seconds and no longer 1,068, since their load got 1.7 times as much written |
| Up to 64 tests at once, and timed tests beside the others | Not measured here. It needs the whole machine |
| mimalloc in the simulator's tests | One test took 18.0 CPU seconds and no longer 19.9. In another pair it took 18.8 against 18.5. The profile had shown 20% in the allocator and page faults |
| Compiled Python is kept in `target/`, whatever the environment says | Importing a small module of tests took 0.12 s beyond Python's start. The saving was not measured |

**Measured and left alone.**

- *Sharing a cluster.* A whole IMAP test takes 0.5 s and 1 CPU second, with its own cluster. Sharing could save under 5%, and tests could then disturb each other.
- *Password hashing.* It had 7% of a profile's samples. Cheaper hashes in tests would skip what users run.
- *Python.* It takes a quarter to a third of a load test. No function stands out: making messages has 13 to 33% of it, and polling the history up to 4%. A faster client would only send more.
- *Fewer cores for each test.* One load test took 44 CPU seconds on 32 cores, 39 on four and 31 on two, where it also made 11% fewer requests. But nodes size their thread pools by their cores, so fewer races would be met.
- *Sleeps.* We read those of a second or more in the test modules. Nearly all let a fault last, or show that nothing happens for some time, so a shorter one would be less strict. They take no processor time.
  One attempt at a condition, for the held uploads in `test_space`, came true too early and was undone. The rules for lying disks and for uploads' leases already have tests in simulated time.
- *The builds.* They are unchanged.

## Faults that did not happen

**`spoil_pages`** emptied the caches, wrote all copies in parallel, and emptied the caches again. A node that read the page in between was repaired by a copy that was not yet spoiled.

| option | outcome |
|---|---|
| Stop the nodes meanwhile | Not built. A cache can fill between its emptying and the stop, and a long stop causes a failover |
| A call in the product that holds all background work | Not built. Clients' reads race too |
| Turn patches off meanwhile, then check files and counters, and repeat if the damage was undone | **Chosen** |

The test that had failed then passed 14 of 14 times at a load of up to 120. It had also passed 24 times before, so that alone proves little.

**Other disk faults.** The harness now holds each order to a faulty disk against that disk's ledger. Among about 240 tests with such faults, five passed although theirs never struck.
Four used dropped writes to hold a move, and were done before the first write. One cell of the grid of disk faults saw "recovery" before a copy had reached the lying disk.
They now wait for their fault. A sixth, `test_conversion`, showed up in a later run.
Once it waited, `scripts/repeat-tests` found in six runs that its last check held only if every dropped page had been read. Network cuts and clock jumps have no such general check.

## Wrong guesses

- That cluster starts and sleeps were the cost. The tests under load are.
- That a private disk would make tests cheaper. Their clients wait for each answer, so they do more work in the same time.
- That each fault which a test orders should strike. After a read error a node may never sync again, so a group of orders needs only one hit.

## Three full runs, and why 12 tests still run at once

| at once | the machine | failures that were new, and came by chance |
|--:|---|---|
| 64 | Shared with other builds, load up to 316 | 5 |
| 64 | Shared, load up to 310 | 4 |
| 40 | Almost alone, with the release builds to do, load up to 275 | 3 |

Most were races in a test's set-up, and one was a real gap in the archive. Each is in [changed-tests.md](changed-tests.md). But every run found others, so more are left.
A suite that fails in most runs is worse than a slow one, and the limit is back at 12.

A hunt for the rest with `tests/run -j 34` was a mistake: that option also lifts the limit on timed tests. Of the 853 tests that ended, 18 failed, nearly all by missing a time limit, such as a failover's 3 s by up to 8 s.

In the last run the black-box tests took about 13 minutes from the end of the release build. The simulator's `cluster` and `cluster_scenarios` took over 100 minutes of processor time
at idle priority, and ended last. They took 62 before the three-disk rule, so they stand in the way of 15 minutes too.

## The suite of 0.5.0

**It takes 34 minutes, and the aim of 15 is missed.** This is one run of 02c2199e, almost alone on 32 cores, with the release build's dependencies cached. All 4,296 tests passed, and `times.tsv` is from it.

| part | CPU seconds | from, to, s |
|---|--:|--:|
| Builds and lints | 11,200 | 0 to 972 |
| The simulator and the model | 12,600 | 374 to 1,715 |
| The other tests | 18,100 | 248 to 2,048 |

Without the builds, that is 16 minutes of all 32 cores. The other tests also take 20,500 s one after another, which is 28 minutes at 12 at once.
So 15 minutes need both less work in the searches, and twice as many tests at once without their races.

Races are rarer than they were. At a load of 110 to 275, 1,635 black-box tests of c1b8ebd9 passed, 12 at once. The 70 others lacked a build that we had left out.
Beside that run two tests failed once each. One had [too little margin](changed-tests.md#a-longer-long-change). In `test_overload`, the greedy account's flood brought no refusal at a load of 225, and that test is unchanged.
