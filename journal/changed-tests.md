# Changes to fault tests

A fault test that fails is answered by fixing the system. When the test itself is wrong, or the product's
promise has changed, its replacement must be as strict, and someone who did not make the change checks it.
Each such change has a commit of its own, and a section here.

## The simulator's clients use the router that ships

**What.** The simulator's own retry rules are gone, and no test's text changed. Three things differ underneath.
The old rules sent a call again after "try again"; the shipped ones pass that answer to the client. So the scripted client now
sends a new request itself, for the same 10 s. A call's deadline is now by its node's clock, so the script waits longer
for a node whose clock is slow. And a call on a link without noise is no longer sent again after 3 s of silence.

**Why.** A second copy of the rules checked nothing that ships.

**As strict.** The verdicts and time limits are the same. Each new request is a call of its own in the history, and
a call that only the 3 s timer would have saved now fails. `RetryWithoutId` is still caught.

## The model: `taking_the_epoch_from_the_disk_loses_mail`

A restarted acker now counts only after a swap has named it, and a deposed active's swap fails. So the mutation
alone no longer loses mail. The test now searches with `tells_instances_apart` off, which is the very search that it
made before, and adds that this search is clean without the mutation.

The model's check that two trusted copies resume service now means copies whose instance the record names, if it
lists them at all. The product no longer takes the word of any other.

## The FUSE disk learns of extents

`tests/liarfs` now cuts a request at the extents that a test has named, and syncs or loses unsynced changes by name.
That lets a fault aim at files inside a loop device's image. Without extents a request stays whole and goes by its file's
name, so each rule is drawn as often as before. `Disks`, `MountedCase` and `test_sabotage`'s `begin` take another kind of
disk, and default to the old one. No existing scenario, limit or seed changed.
## The simulator: lost frames, a full coordinator, and a verdict on single faults

- **What.** The storm draws two more faults, so each seed is now a different run. Every replica checks its
  invariants after every step. After the storm has healed, `single_faults.rs` adds two lasting faults a run,
  with single frames lost, and demands that mail flows meanwhile.
- **Why.** The verdict came only after every fault had ended, which freed any copy that was stuck.
- **As strict.** No verdict, limit or count of seeds was removed or loosened.

## `AlarmRang` is asserted again

- **What.** d65dbcd dropped `count(AlarmRang) > 0` from `the_standby_steps_in_...` without saying so. That test is
  left as it is. A new one, `an_alarm_sends_the_standby_what_was_held_back_from_it`, has the assertion.
- **Why it had failed.** The active's 50 ms tick also sends what was held back. In one seed of eight it came
  before the 5 ms alarm. The new test does its harm just after a tick.
- **As strict.** Same seeds, harms and time limit. The alarm must now ring for the very delivery that follows
  the harm, where any alarm since the start used to do.

## `test_admin`'s whole-status test is unchanged

It failed now and then on a lag of 1 to 2 kB. Polling after `ready` showed that lag in two starts of eight, for at
most 31 ms: the standby's last batch of new accounts. The status was true, but `candor dev` said `ready` before its own
writes had reached every copy. It now waits for that.

## Read errors and hostile bodies

- **Two tests of `log_damage.rs` are replaced.** They made the first log write after a restart meet read errors. One
  demanded that a block with three errors be *replaced*, which is the fault itself. That write now needs no read, so
  neither could strike. `adding_to_the_log_after_a_restart_needs_no_read_...` fails every read, and demands that every
  record is still in the ring, and that nothing is reported.
- **The two tests of `host/src/opening.rs` moved** to `store/tests/store/read_errors.rs` with the code. A gap between two
  errors now counts for 8 s at most, so they open more often before a read error has lasted. Each old refusal is kept.
- **The store simulation excuses less.** It excused any log block that the writer read wrong or could not read. It now
  excuses only a checkpoint's own block that was damaged or unreadable at a start. It also plays the peers' part in
  `resume_checkpoints`, `give_up_last_block` and `confirm_log_end`.
- **The cluster simulation** draws three more faults, and half of its ambushes add read errors, so each seed is a different
  run. It opens copies through the shipped `OpeningRetries`. A copy may now stop with `StoreError::Unread`, as with a
  disk error, and must still come back. No other verdict, limit or count of seeds changed.
- **Format 3.** "Newer" in `bad_files.rs` is format 4. The refusal of another format is `StoreError::Format`, with the same
  file and number. The test of old files covers formats 1 and 2, in all three modes. Tests and fuzzers that tamper
  renew the tag as well as the checksum.
## A long change that its last message refuses

- **What.** In `mail::model::tests::long_changes`, the quota is set after the refused STORE instead of before it. The
  folder has 5,000 messages instead of 10,000, and the quota is still one byte short of two copies of them.
- **Why.** Keywords and entries now have a bound that follows the quota. It refused the STORE at an early message, and
  20,000 messages of ten bytes, so neither change reached the refusal that the test is about.
- **As strict.** Both changes still take several steps, which `begin` asserts, and are refused only by the last message.
## The simulator judges each timeline

- **What.** The log check and the clients' history are now kept for each timeline (`timelines.rs`), and a copy may stop
  as diverged. The check that a folder's UIDVALIDITY equals its id holds only in the first timeline. `cluster.rs` asks
  for no `Forced`, `CommitsGivenUp` or `CopySetAside`: `forced.rs` does.
- **Why.** A forced activation rightly forks the log and changes UIDVALIDITY.
- **As strict.** A run without an operator has one timeline, and every verdict is as before. There a new timeline fails
  as `greater loss`, and a diverged copy as `false alarm`. The draws of those runs are unchanged.
## A change that was given up may no longer come at any later time

**What.** The simulator's judge (`history.rs`) and the black-box check of shared flags (`register.py`) let such a change take
effect at any time. Now a destructive one may not follow a saved change that began after "try again".
`test_accepts_racing_writes_of_flags_in_either_order` accepted exactly that history. Its last case now has the two writes
overlap, and the old case is in a new test that expects the violation.

**Why.** I11. Both judges excused the loss.

**As strict.** They accept fewer histories, and no new ones.

## `passives_leave_a_leader_that_has_reopened_...` loses frames for longer

As first written it passed without its fix: the network healed while the copy was still closed, so a repeated `Closed`
got through. Frames are now lost until the copy has reopened. The limit for the takeover is the same.

## `an_active_with_a_hung_disk_learns_...` arranges its premise

- **What.** It now runs on an idle database, makes each of the three copies use its hung disk, and asserts that each has noticed.
- **Why.** It left that to the load. In one seed the active first touched its disk 11 s after the network had healed, and
  so rightly kept the database until then.
- **As strict.** Same seeds, same lost frames, same 4 s for the handover. It fails without `refresh_acks`.

## "Never quiet" counts from the reclaiming of an abandoned upload

- **What.** If something is committed while the simulator waits for quiet, the wait starts again, once.
- **Why.** The verdict took the clients' last change for the last. But an upload's lease now ends 31 s after an activation, and
  reclaiming it is a change. In seed 735 that commit came 36.6 s after a failover, on a slow clock. Its checkpoint followed in time, and
  the database had been silent for 8 s of the 10 required when the limit ran out.
- **As strict.** The limits are the same, counted from the true last change. A database that ticks, speaks or uses its disk without
  committing fails as before, and one that keeps committing fails in the second wait.
## `test_power.AtRest` lets an empty file go

Reserving space creates `map-b` before anything is written to it, and does not sync its name. The test counted that name as lost.
To Candor an empty file and an absent one are the same, and the reserve is taken again at each start. So the test now excuses
files that were empty just before the cut. Any byte, folder, or name of a file with bytes in it still fails it.
## The simulator: twins and new folders

Two harms are new, so each seed draws other faults than before. While a node has a twin or a second folder, no
other disk loses data and the coordinator is not restored: the spare's disk takes the one liar's turn. No verdict
is looser. Two are new: "two leaders" and "broken promise".
## A change that was given up ends with its timeline

- **What.** The judge of histories no longer lets such a change take effect after a call of a later timeline. Nor may
  a change survive a forced activation if no active of the kept log was ever sent it.
- **Why.** Seed 198 of `forced` failed as `undecided history`. The kept log ended in a deposed active's late tail, so
  every change of the 17 s before counted as open.
- **As strict.** It allows fewer orders than before, within the same number of steps. Runs with one timeline are unchanged.

## `a_patch_that_is_itself_lost_is_found_and_fetched_again` empties the cache

**What.** After rotting the page, the test drops the active's page cache. Its seeds, limits and assertions are the same.

**Why.** It assumed that a lap of the ring evicts the page. When the clients' timing changed, seed 3 chose a reused page
that stayed cached. The read was answered rightly from memory, and with the scrubber off nothing read the disk, so no
patch was ever fetched or lost.

**As strict.** The read now reaches the disk on every seed, which is the case that the test is for.

## The model's read errors tell instances apart again

The two scenarios were written when every restart made a new instance, as in the product. When that became a setting, they
fell to its default, and one broke `ServiceResumes`: a node in a new folder passed for its old instance. They now set
`tells_instances_apart`, so they search what they searched before, with the same budgets and promises.
## `greater loss` is about commits

- **What.** A timeline may start before the end that the operator was shown, if its parent never commits beyond that start.
- **Why.** In seed 329 of `forced`, the missing node returned during the forced claim and won an ordinary activation. That cut
  920 bytes which had been shown as kept, but which no acker had, so they were never committed.
- **As strict.** Such a timeline fails if it loses even one commit, also one made later. A timeline that nobody forced fails as before.
## The second wait for quiet is gone again

Two changes mended "never quiet" for abandoned uploads. Waiting until they are freed is the stricter, so restarting the
wait after a late commit is taken out.
## The simulation no longer excuses a lost page without proof

**What.** `cluster/ending.rs` excused any page that all three copies had lost, if several disks had lied. Now every lost
page must also defeat `last_resort.rs`, which replays the records on all three disks over every image that they hold.
`sources.rs` checks I9 whenever a copy drops a record. A page that two disks lost while the third was being seeded was
excused too, and now is only if both had raised the alarm for room. A run must end with no segment left.
`has_no_chores` skips a node that is down, where it used to panic.

**Why as strict.** It only adds ways to fail. Three new sabotages show that each check can.
The random mix gains two faults (a page that disks never take, and an old page that rots after a recent change), and
one run in six has little room for segments. So every seed is now a different run.

## The race of a patch with new writes no longer depends on luck

- **What.** `a_patch_that_races_new_writes_ends_at_the_newest_version` made up to eight tries, and failed if no pending page
  changed in any. It makes the same tries, with the same checks. Then it forces that case, and fails if it does not come about.
- **Why.** A try races about three times in ten: 23 of 80 without the walk of the ring before a segment, and 24 of 80 with it.
  So any change of timing had a fair chance of failing one of the seeds with "there was no race", as that walk did.
- **As strict.** Seeds, load and limits are the same, and each run must still repair a page that changed while it was pending.

## Aiming at a hung block device no longer stops the harness

- **What.** `harness/block.py` asks where a file lies through `ctypes`, and not through `fcntl.ioctl`.
- **Why.** On ext4 that call waits for a write that hangs, and `fcntl.ioctl` keeps Python's interpreter lock when its buffer is
  large. So no thread could heal the disk, and seed 150001 of `tests/soak --file-system ext4` stood still for good.
  With a device that hangs for 4 s, another thread's sleep of 0.3 s took 3.7 s before, and takes 0.3 s now.
- **As strict.** The call, seeds, load and limits are the same.
