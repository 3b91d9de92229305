# A failover misdated a stalled change

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** If a stall ended in a failover, or the active hung or died in it, `restore --at` had the change before it was saved.
And a deposed active that got its acks late reported a stall that was none, so mail that its successor had confirmed was left out.

**Cause.** Only the present active was asked, it forgot its stalls with the epoch, and it looked only every 100 ms.

**Fix.** Each copy takes notes whenever it has worked, and the uploader asks them all (`rules::stalls`). A stall outlasts its epoch,
and ends no later than any copy saw the change committed. If the copy that logged a change is gone, the change counts from when the first
other copy got it. The trailer holds the times that follow from this.

**Tests.** In `crates/archive/src/tests/times.rs`, the four on a deposed or dead leader, and `a_change_whose_stall_ends_in_a_failover_is_not_restored_too_early`.
`StalledCommit` in `tests/test_restore_points.py`.

**Cost.** With an archive, two more locks whenever a copy works, and up to about 0.5 MiB of notes a copy. Two questions for each segment, not one, in
changed frames. The trailer's list has another form; no release had the first.

**What can't be known.** An active that dies just before its `250`, and one that dies just after, leave the same log on the other disks.
One group can hold both kinds, and then no part of the log is what the clients were told. So such a change counts from when two copies had it.
The same goes for a `250` that waits in the node that the client is talking to, while that node hangs.
Restarts needed more: [a-restart-forgot-a-stall.md](a-restart-forgot-a-stall.md).

**Tried.** A change that no copy remembers was made to count from the first restart. That test then passed, but `the_time_between_a_forcing_and_the_next_page_set_is_restored`
failed: a restore lacked changes that had been saved in time. That is the worse error, so it was undone. A late ack and a prompt one leave the same bytes on every disk.

**Wrong guesses.** Giving the record that opens an epoch a time: two copies may open one epoch, and their records must be equal.
Refusing each time at which the end of an epoch is in doubt: that would be every moment of every outage.
