# A crowd took the steps of one long change

**What broke.** `candor-bench neighbours --greed keywords` has 95 sessions of one account store long keywords. In about 2 runs of 18 one of them got `BYE`,
and the neighbours' p99 reached 190 ms. Healthy nodes were suspected, and once the active logged "the change is too large for one transaction".
Nothing was lost and no answer was wrong: each `BYE` said that its change was in doubt.

**Causes.** Three were found at first.

| Cause | Effect | Fix |
|---|---|---|
| Every call that found the mailbox in a long change took steps of it. Those that then waited for a page or for room in the log skipped their share, and all ran in one turn under the copy's lock | Pings took 46 to 79 ms, so the node was suspected and lost its actives. It had up to 4 MB of log uncommitted, the whole window | One job takes the steps, and the others wait in line (`database/shares/lines.rs`) |
| The new active refused the retries that had waited 2 s in a long queue. That left no receipt, so it said nothing of their first sendings | `BYE`, not `NO`. A stalled active did the same to most of the crowd | From level 4 such a refusal leaves a receipt, and is answered `FoundBusy` (`database/job.rs`) |
| A job kept the pages of all its interrupted attempts, and they counted against its 2,048. While it waited, others took the change further, so each attempt read new pages | "Too large". This is from reading the code, and from a test of the store. It was not seen again on a node | Only what one attempt reads counts. Earlier pages are kept as far as there is room (`store/job.rs`) |

**Gain.** These are the neighbours' p99 in ms, in runs of 6 s on one overloaded machine, two or three at a time. Later runs under a heavier load had 67 to 376 ms to save.

| | To save | Other commands | Runs with a suspect |
|---|---|---|---|
| Before | 111, 135, 142 | 68, 91, 93 | 2 of 3 |
| After | 40, 52, 55 | 26, 29, 29 | 0 of 3 |

**A fourth cause.** With those fixes, 8 of 20 further runs on an overloaded machine still lost a session, with no failover in the five whose logs were read. They were the longer runs.
By reading the code: once no share slows the changes, each ends within 2 s. Those that wait then hear `Overtaken` each time and never `Behind`, so their deadline comes while a sending is out.
The router now refuses such a change outright in its last 3 s. A test of the router shows that.

**Not chosen.** Retries could simply have gone on waiting, which needs no new record. But 95 such changes take over three minutes, and after four the rest are in doubt again.

**Wrong guess.** That [looking ahead](looking-ahead-hung-a-node.md) still took too many pages. Each attempt was within its bound.

**Left.** Before `upgrade finish` the refusal has no receipt. Nor has that of a retry which waits the whole four minutes, on a node with no other user.

**Tests.** `database::tests::crowds`, `pages_that_only_earlier_attempts_read_do_not_make_a_job_too_large`, and `test_long_keywords.Crowd`.
