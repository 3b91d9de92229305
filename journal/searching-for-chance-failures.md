# Searching for chance failures

Three full runs in a row each failed one test of about 4,300. To pass 19 runs in 20, the whole suite may fail as often as one test that fails 5% of its runs.
A full run is a poor way to search, since it costs 600 minutes of processor time and tries each test once.

## The method

Single tests ran under disturbed timing, on six cores of a machine whose load was between 50 and 415. No test's text, limit or seed was changed for that.

| way | what it does |
|---|---|
| plain | Nothing but the machine's load |
| stutter | Each server process stops for 2 to 30 ms, for about a third of the time |
| lag | At nearly all times one server process is stopped, for 30 to 300 ms |
| eager | `wait_until` looks every millisecond |
| dawdle | The test rests for up to 0.7 s before one in six of its lines |

Each failure counted as a bug of the product until its logs showed otherwise.

## What ran

| tests | way | runs | failed | races |
|---|---|--:|--:|--:|
| Changed since 0.5.0, but for the heavy ones and the upgrades | stutter, eager | 242 | 0 | 0 |
| `test_far_site` | plain | 8 | 1 | 1 |
| Those that order disk faults, force, or read logs | plain | 328 | 1 | 0 |
| Those with a pattern that has raced before | lag, eager, dawdle | 263 | 3 | 2 |
| Sites, cold mail, domains, stand-ins and twins | lag, eager, dawdle | 94 | 0 | 0 |
| The modules that use the previous release | stutter, eager | 90 | 2 | 1 |
| Lost sites, overload and a slow etcd | plain | 18 | 0 | 0 |
| The others that changed since 0.4.0 | lag, eager, dawdle | 259 | 4 | 0 |
| Older tests of up to 12 s of processor time, and cold mail again | stutter, eager, dawdle | 614 | 3 | 0 |
| New or changed with the commit rule, the stand-in and the archive's stores | three ways | 294 | 0 | 0 |
| New with the wait after a forcing, scripts and cold mail's proofs | stutter, eager, dawdle | 51 | 1 | 1 |
| Changed with those | stutter, eager, dawdle | 221 | 1 | 0 |
| The new ones of both kinds again | lag and eager; plain | 146 | 0 | 0 |

Most tests ran once or twice, and the newest three times. So a race that fails one run in ten has probably not been seen.
The aim of twenty passes in a row without a new race was not reached. Most tests under the checked load, and the Rust tests, were not repeated.

## The races

An earlier search of about 6,000 runs had traced eight. Three were in the product: [two writers of one note](bugs/two-writers-of-one-note.md), [a dropped forcing](bugs/a-forcing-was-dropped.md)
and [files in a bare mount point](bugs/files-in-a-bare-mount-point.md). The cures of the tests are in [changed-tests.md](changed-tests.md#races-in-tests-and-the-harness-that-rules-them-out). This search and the full runs beside it added six in tests, and the repeats of a new test found a second way into a bare mount point:

- **`test_far_site`.** Its relay ran in the test's own interpreter, behind the load's threads. A link of 60 ms took up to 5.6 s, the far copies fell 16 MB behind, and nodes were suspected 6 to 35 times in each of 8 runs.
  A suspected node cannot be made the active, and loses that role for another reason than the test waits for. That fits the failure in CI, whose logs are gone. With the relay in a process of its own, no node was suspected in 12 runs.
- **A twin that is replaced twice.** The report that a twin was deleted can arrive after the new one has been made, which is then made anew 10 s later. The test read the file in between. Two of three plain runs take that course.
- **The uploader** was assumed not to be the misconfigured node.
- **A background walk** cooled a message that the test had meant to expunge first.
- **A paused passive** now holds an edit up until its links have ended. What that node then sends is in doubt, where the test expected a refusal. It now pauses a node without a copy.
- **A long change** takes five commits on a quiet machine, and two on a busy one, since its steps then share them. A test took its middle to lie after the first, which in 8 runs was saved between 17% and 50% of the way.

## The failures that were no races

| test | cause |
|---|---|
| Four cases of `test_disk_fault_grid` | With `lag`, the FUSE disks of one node stay ten times slower than the others. It rightly stays a suspect, and so does not rejoin the ackers |
| `test_a_starved_node_sends_its_crowd_away_…` | With `lag`, all nodes are slow, and the starved one was never suspected |
| `test_no_client_has_seen_mail_after_a_time_…` | At a load of 400 its long change took 0.8 s, where it must take over 1 s. It took 3.0 s in each of 12 other runs. Most likely slow steps earned the right to share a commit |
| Three others | They had not yet followed a change of the product |
| Two more | One needs the sabotaged build, and one read the search's own output |
| Three tests of a full run, at a load of 415 | They began to fail in the same second, and their nodes were silent for up to 10 s |
| Two tests of the next full run | The machine's memory was exhausted. With no fault in force, whole nodes wrote nothing for 2 s and for 11 s |

## Wrong guesses, and what is left

- A mailbox is held for 1 s, and an operator's sign of life can take as long. That looked like a change that could never get its turn. It got it in 9 of 9 tries, through a node 150 ms away and beside 50 deliveries a second. Nothing was changed.
- `test_a_greedy_account_…` failed once before this search, and its logs are gone. It did not fail here, and its cause is not known.
- About a hundred loops still kill nodes one by one. Only those that then take disks back were changed, since the others may rely on the failover in between.
- A network cut need not prove that it has dropped a packet. A short cut may rightly drop none, so that rule would itself fail by chance.

## The choices in the harness

| choice | why not the other way |
|---|---|
| Ending a fault waits for 20 s, and then goes on | Failing at once would break tests whose fault is proved by a later order. The verdict stays at the test's end |
| A forcing is ordered once, after every running copy has answered | Repeating it until it is taken hid the dropped order |
| `scripts/repeat-tests` follows names through the harness | By imports alone, any change would choose all 1,700 tests |
