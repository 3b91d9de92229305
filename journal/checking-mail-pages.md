# Checking all of mail's pages in the simulator

**Problem.** The simulator judged `mail` by its answers alone. Its accounts have no quota, and no client sees a leaked
page, so a wrong counter or a leak passed every seed.

**Options.** A job on the active would wait for damaged pages, change what the cache holds, and find faults before the
product does. Reading the disks gives pages of different ages. So the simulator replays the committed records into
pages of its own, and `check_invariants` reads those. The run is not disturbed.

**Choice.** The pages are checked after every 16th record and at the end, also in the middle of long changes. The jobs
in memory are checked after every step. The test against a plain model runs the same check, since only it has quotas,
subscriptions and deleted accounts. Once a lost shared page has been made anew, leaks are allowed, as the design has it.

**Proof.** `KeepDeletedUsage` and `LeakBodyPages` are caught within the first ten seeds.
