# Looking ahead hung a node

**What broke.** An account stored long keywords on 2,000 messages, in many sessions. Now and then one got `BYE`, and the active logged
"the change is too large for one transaction". Worse, an active could spin for ever, and its node answered nothing more. The next active
often did the same. Release 0.2.0 hangs too. No answer was wrong: each `BYE` said that the change was in doubt, and it was.

**Cause.** A step of a long change that misses a page looks ahead, so that the next misses are loaded with it. Only the misses were counted.
But a job also holds each page that it finds, and may hold 2,048. In a partly warm cache, as after a failover, looking ahead took them all.

| The job held | What followed |
|---|---|
| Nearly 2,048 pages | The step had no room for its own, and failed as too large |
| 2,048 | The store took "cannot hold it" for "need not load it". With nothing to wait for, the job ran again at once, and missed the same page |

**Fix.** Looking ahead stops at 256 pages, as a step does (`long_change/gathering.rs`). The store loads a missed page however many the job holds (`store/job.rs`).

**Wrong guesses.** That sessions were dropped for the output that they held, or ran out of time behind each other. A trace of each call showed a failover
first, and then two nodes that fell silent. That looked like the benchmark stopping its cluster, until a debugger found them in the loop.

**Tests.** `test_long_keywords` needs only a restart, a FETCH and a STORE. `a_job_gets_the_page_that_it_missed_though_it_then_reads_all_that_it_may` holds the store's part.
