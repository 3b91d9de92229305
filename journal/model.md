# A model of the protocol as built

**Problem.** The first model (`failover-rule.md`) left out reads, holes, delays, a restored coordinator,
moves and whether service resumes. Those rules were reasoned by hand, and random simulation had already
missed one bug that lost mail.

**What it is.** `crates/model` searches every state within a budget of faults, with stateright. The
failover rule, the choice of log, the common end of two logs and the content of a claim are the product's
own functions (`candor_replica::decisions`). The exchanges around them are restated, so **a change to
roles, ackers or sessions must be made in the model too**. There is no clock: any copy may claim an epoch
at any time, and lost messages, pauses and partitions cost nothing. In every state:

- all that was ever committed is one log;
- no read misses mail that was saved before it arrived;
- three copies have every page;
- if the faults stop, some copy comes to save mail and answer a read, and the others catch up. Without a
  restore, that also holds while any one node stays dead, if the other copies are trusted. In one scenario the
  third has only closed, and each kind of frame in turn loses its first on every link;
- where two copies may be absent, the active alone can finish a move and save mail;
- while the coordinator takes no writes, the active can save mail with any one of its ackers.

**It found two bugs**, each then repeated in the cluster simulation:
`bugs/forgotten-opener-cut-saved-mail.md`, which lost mail with honest disks, and
`bugs/copy-left-out-of-a-reused-epoch.md`. It also refuted the first draft of `moving-a-copy.md`.

## Results

Each scenario has one delivery and one failover unless it says otherwise; a move has mail only where it
says so. Each must also reach states that show it is not vacuous, such as a stale read that waits, or an
epoch given out twice. A *liar* restarts with an old or empty disk, a lost tail or a hole. In a *coarse*
search (c) a passive gets all that it lacks at once, and answers between copies are never lost.
Searches marked (i) tell instances apart. In the others a restarted acker counts without a swap, which allows more.
Symmetry is only partly removed, so counts vary a little from run to run.

`cargo test -p candor-model` takes about 280 CPU-seconds:

| scenario | states |
|---|---|
| two failovers and a restart (i) | 1.3 M |
| an acker change and a liar (i) | 228,000 |
| a late swap and a liar (i) | 2.1 M |
| a late message and a liar (i) | 1.3 M |
| a power cut and a liar (i) | 1.2 M |
| two liars in turn | 50,000 |
| two liars and an answering third | 156,000 |
| two liars and noted commits | 584,000 |
| two liars and a dropped acker (c) | 134,000 |
| a restore and three restarts (c) | 334,000 |
| a restore and two failovers (c) | 2.8 M |
| a restore and an acker change (c) | 1.1 M |
| a restore and a late swap (c) | 1.3 M |
| a restore and a liar in turn (i) | 673,000 |
| a noticed restore and a liar at once (i) | 1.2 M |
| lost frames and a restart | 153,000 |
| a full coordinator and a liar (c) | 226,000 |
| twins and a failover (c, i) | 382,000 |
| two new folders, and one return (c, i) | 788,000 |
| a cluster from an archive, three new folders and one return (c, i) | 8,700 |
| a move and a liar (c) | 329,000 |
| a move, mail and a liar (c) | 468,000 |
| a move and a restore (c) | 14.6 M |
| a move, mail and a restore (c) | 2.8 M |
| a cancelled move and a restore (c) | 1.1 M |
| a move or a cancel with two copies absent, mail and a liar (c) | 801,000 |
| a move or a cancel with two copies absent, and a noticed restore (c) | 1.1 M |
| an unseen restore, and then a move or a cancel with two copies absent (c) | 1.9 M |

`cargo run --release -p candor-model --example deep`, run once (7 minutes on a busy machine). The four moves
were searched later, and took 13 minutes on four cores:

| scenario | states |
|---|---|
| a restore, a late message and two restarts (c) | 2.4 M |
| two restores and two restarts (c) | 1.1 M |
| three liars and an answering third | 494,000 |
| two failovers, an acker change and a liar (c) | 863,000 |
| a restore, two failovers and two restarts (c) | 12.4 M |
| a restore, two failovers and a liar in turn (c) | 2.0 M |
| three failovers and a liar (c) | 4.6 M |
| two failovers, two liars and an answering third (c) | 1.8 M |
| a move, a restore and a restart (c) | 64.0 M |
| a cancelled move and a restore, with placements saved one by one (c) | 18.8 M |
| a move, mail, two acker changes and a restore (c) | 108.0 M |
| a restore, two failovers, a restart and an acker change (c) | 21.4 M |
| a restore, two failovers, a restart and a late swap (c) | 34.9 M |
| two deliveries, two failovers and a liar | 6.8 M |
| a move, mail, an acker change and a liar (c) | 2.4 M |
| two restores, two failovers and a restart (c) | 30.6 M |
| a restore and three failovers (c) | 9.6 M |
| a move, a noticed restore and a liar at once (c, i), searched later | 40.2 M |
| a cluster from an archive, a failover, three new folders and one return (c, i), searched later | 11.5 M |

**The search can fail.** Each of the rules in `Mutation` is broken in a test, and must give a
counterexample. One says less than expected: with honest disks, ignoring a restore lost no mail within
these bounds, since two of three still meet. It only left the coordinator's record wrong for good.

## Small models of storage

They stand apart from the one above, restate the product's rules, and take about 25 CPU-seconds (`tests/storage.rs`).

- **`kept_log` (I9)** follows one page on three copies, through a ring of two records, segments with a budget, and a seed.
  Any disk may drop any write for ever, and two have a cache that answers the read-back and loses the page later. The page
  always has a source, unless the third copy missed it and the alarm for room was raised. One change is searched in full
  (3.7 M states), and two changes for 16 steps (3.6 M). Recycling after some tries, keeping no precaution, and not reading a seed
  back each lose the page. **It found a bug:** a seed discarded log that was never read back, unless the leader knew of a loss.
  That is the fourth broken rule. Failover, restarts and damage to segments are left to the simulation.
- **`lost_maps` (I9)** follows the flush map on one disk that may drop any of its writes, and lose those that were read back while the
  third copy is away (5,500 states). A start always finds a map and all the log after it. It does not without the read-back,
  if log is recycled after some tries, or if recovery ignores the segments.
- **`moved_copy` (I9)** follows one page whose log is gone, from the dismissal of the old copy, with one later fault (5,900 states).
  The page is lost if a copy calls itself whole without reading, or if one copy's word is enough. It is never mended if repair does not
  ask the old copy, and that stays for good if it waits for a dead one.
- **`hostile_bodies` (I10)** scans a ring with any holes, whose bodies a client chose (9,000 states). No body passes for a
  record. One does without the secret, or if a tag does not cover its place. The MAC is taken to be perfect.

## What is not survived

Call a disk *harmed* from its lie until its copy has caught up, and the coordinator from its restore
until the database is healthy. Everything above holds while one of those four is harmed at a time.

- **A restore that nobody notices, and a liar at once.** The liar forgets the failover that the coordinator forgot. A deposed
  active can then use it as its acker: reads are stale and saved mail is lost. So it is if the restore undoes a move that ended with two copies
  absent. Both are survived if the restore is noticed (`a-restored-coordinator.md`), and tests hold each outcome.
- **Two or three liars at once.** The log survives as far as the disks hold every record between them,
  if all three answer; the third gets two seconds. Otherwise only what was noted in the coordinator before
  the claim is safe from silent loss. The database may then wait for an operator.

## What it assumes

- What is on its way to a process dies with it. Repeated messages are left to the simulation.
- Service resumes under one fair schedule. That the timers find one is for the simulation to show.
- A disk that loses log under a running copy is not modelled. Pages, seeding and recycling are only in the small models.
  A cut takes effect on disk at once.
- A search stops where no claim is left and the one active has no rival.
