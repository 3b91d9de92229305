# Running the checks side by side

**Problem.** `scripts/test` took 33 minutes on 32 cores, one step after another, for 22,700 CPU-seconds of work: 12 minutes if every core were busy.
And [a test that times a failover](bugs/failover-was-slow-on-a-saturated-disk.md) failed two of four runs of CI, because other tests flooded its disk.

**Decision.** One runner takes builds, lints, Rust test binaries and black-box tests as jobs with classes, in three stages: floods, timed tests, and the
two tests that are both. Light tests fill the first two. [tests/README.md](../tests/README.md) has the rules. No test's limit, seed or load changed.

| option | outcome |
|---|---|
| Start the old steps in the background from the shell | Not built. The simulator takes every core, so the black-box runner would see no spare time, and timed tests would meet the floods |
| cargo-nextest | Not built. It is one more install, runs no doc tests, and its groups cannot know of the Python tests |
| A lock that floods share and timed tests exclude | Not built. Each change of hands drains the machine. Stages drain it twice |
| Keep cores for the simulator | Not built. Any fixed share is idle for part of the run |
| The simulator and the model at idle priority | Chosen. They read no clock, so they can take whatever the tests leave, and the gauge counts their time as spare |
| A class in each test's file | Not built. A table needs no edits there, and a default keeps a new test away from the timed ones |

**What we measured**, on a machine with a load of 45 to 80 from other work:

- 23 black-box tests, most of them the first of a heavy module, took 377 s, 585 CPU-seconds and 19 GB of writes. A cluster under the usual load writes 30 to 100 MB/s.
- The failover amid large messages took 61 s and wrote 18.6 GB. Its two variants run alone, which costs two minutes.
- `--quick`, less 41 tests that start no node, had 325 CPU-seconds of work with everything built, and took 137 s with two tests at a time. Its longest job, the tests of `candor-mail`, took 43 s.
- A seed of the cluster's simulation takes one CPU-second, so its main test alone takes about 1,500.
- `build-sabotaged` passed `--workspace`, which brought in the fuzzers' features and so changed the dependencies. Without it, it compiles 17 crates, all ours.

**Predicted** for 32 cores from those figures, not measured: the release build until 200 s, stage 1 until 750 s, stage 2 until 860 s, and the end at 980 s.
What each change gains alone was not measured either.

**Wrong guesses.**

- That `nice` is enough. Each job has a session of its own, and a kernel with autogroups shares the processor by session. The runner sets the session's niceness too.
- That tasks which wait for I/O show a busy disk. An idle cluster of three nodes raised `procs_blocked` by three, since each waits on its io_uring.
  The old runner took that time for busy too, so it probably ran fewer tests than it meant to. The disk is now booked by the tests' recorded writes.
- That 100 MB/s marks a flood. Ordinary fault tests reach that.
- That a test takes 0.6 cores. The sample took 1.5.

**Left.** A few timed tests write 70 to 140 MB of mail in a burst, to wrap a log, beside other timed tests. Running each alone would cost about 15 s apiece.

**Measured.** The first cold run from a fresh clone, on 43d34d6, took 17 min 8 s and 22,600 CPU-seconds on 32 cores, with other work on the machine for most of it. Two tests failed, for a cause
of their own ([changed-tests.md](changed-tests.md)). The release build took the first 182 s, in which no test can run, and the two tests that run alone took the last 109 s. `tests/times.tsv` is from that run.

**A wrong guess:** that booking each test's average use would do. With the recorded times, some 36 long tests began within seconds, and all filled their clusters at once. The load reached 264, and in the set-up of
`test_storm_on_all_three_copies` a switchover was refused, since its copy lagged. The test is unchanged.
With 22 at once, eight of them floods, the disk was still saturated: the first tests took two to four times as long as usual, and a repair in `test_kept_log` missed its 60 s.
The recorded rates understate a flood, since they were measured while it shared the disk. So 32 cores now run 12 tests at most, and three floods. No test changed.
Even then that repair missed its limit again, as two like it in `test_long_faults` had: each mends over 10,000 pages on two copies, and repair yields to whatever else the disk does.
So those three run alone.

**Later** a failover in `test_disks` took 3.3 s beside other timed tests, while etcd logged requests of up to 0.4 s. So four timed tests run at once on 32 cores, and no longer ten.
