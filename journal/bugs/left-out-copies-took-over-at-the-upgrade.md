# Copies that a forcing had left out took over at the upgrade

**Found by** the tester of the late fixes to the core. An earlier release had forced a database on after [etcd had forgotten a rebuild](forgotten-rebuild-took-a-forced-database-back.md).
The missing nodes returned at the upgrade's own start. The database waited, and forcing it again set the mail since the first forcing aside.

**Cause.** The placement's number was raised only when an active published. Before that, the others heard of the missing copies' higher one. In a cluster from an archive it was never raised.

**Fix.** A copy whose log is from an earlier timeline than the record's takes the record's placement, unless a timeline has raised its own. Until it has read the record, it tells no copy of a later timeline that it was replaced.
A cluster from an archive is raised too if it was forced since, which the record's version shows.

**Wrong guess.** That the copies which hear the old placement could ignore it. It reaches them in four ways, and its holders can put it into etcd themselves.

**Tests.** The simulator's `copies_that_an_earlier_releases_forcing_left_out_do_not_take_over_at_the_upgrade` and `a_cluster_from_an_archive_keeps_an_earlier_releases_forcing_at_the_upgrade`.
A sabotage stands for the earlier release. The model has no forcing.

**Cost.** None seen.

**Limits,** by reading. A copy whose files are gone has no log to tell its timeline, so its node's placement still counts. And a move that is closing at the upgrade puts the raise off until the next failover.

**Open,** found by the tester of this fix. If etcd is wiped or restored for the upgrade, no record tells of the forcing: the left-out copies go on, and the forced ones are set aside.
And copies that were themselves on a forgotten timeline are not a gap below the record's, so the database waits as before.

**Tried, and not kept.** Two changes, run together against the simulator's `timelines` scenarios.
1. When the coordinator answers with a record whose epoch is a timeline below the copy's log, the copy adds that timeline to its placement's number, in memory, unless it is raised or closing, or the cluster came from an archive.
2. `is_placement_given_up_in` also holds for any later epoch, if the copy's own log is on a forced timeline.

The upgrade with a restored coordinator then kept the forced copies. But three scenarios of this release's own forcings failed, which pass without the two changes: `a_forced_database_goes_on_after_a_restore_once_all_three_copies_answer` took no mail,
`a_restored_record_is_no_rival_though_the_later_timeline_has_been_noted_again` waited, and `a_copy_that_was_forced_on_more_often_but_earlier_wins_no_failover` did not wait where it should. Which change broke which was not traced.
By reading, neither is safe. With the first, a copy that was moved away on the forced timeline can raise its old placement and record it before the present copies raise theirs, and so outnumber them.
The second cannot tell another timeline from a later epoch of the copy's own, so it drops a placement that a restore has undone.

Expected to fail: `an_earlier_releases_forcing_outlasts_an_upgrade_with_a_restored_coordinator` and `a_copy_on_a_forgotten_timeline_gives_up_an_earlier_releases_placement`.

**Fixed later.** The first of those two passed once the nodes vouched for etcd, but only because the simulator kept their memories through the upgrade. 509fc70 had none.

1. A copy whose log shows such a forcing puts it into its node's memory, before that first votes. The left-out copies then cannot activate. Alone, this left the database waiting: they had put their placement into the record.
2. So a forced copy raises its own placement, if the record is from before its forcing. The memory has the raised number too, or copies on a forgotten timeline would raise theirs and win.
   Waiting for the nodes' votes before raising failed: by then the copy had taken the others' placement from the record.
   The three scenarios that broke last time broke again. They have three nodes, where no copy moves, so nothing is raised there.
3. A copy compares timelines by the nodes' notes, and no longer only by the gap between epochs.

**Tests.** The simulator's `unraised_forcings`.

**Left then.** Two such forcings that knew nothing of each other are ordered by their nodes' clocks. If the later one's clock was behind the earlier one's time, the earlier wins. The simulator showed that with clocks 1,000 s apart.

**Now it waits.** After etcd has forgotten both forcings, the copies find the same whichever clock was ahead, so no rule can choose.
A node gives no vote for a claim that may rest on another forcing than its own copy's mail, unless a record that was never restored orders the two (`Context::contests`).
Two nodes without a vote after a restore already make a database wait. `coordinator vouch` ends that, and `put-back` returns the mail that it sets aside.

| Option | Outcome |
|---|---|
| Put both forcings into the votes | A vote's type is fixed until the upgrade is finished, and that needs the database online |
| Judge by the watch's records | They do not show a restore. The copy's own reads do |
| Ask only copies that are open | Built first. After a restart a node voted before its copy had opened, and claims went round with no reason shown |

**Tests.** `two_forcings_that_a_restored_coordinator_cannot_order_wait_for_an_operator` and `they_wait_too_if_the_coordinator_went_back_unseen`.

**Cost.** It waits with right clocks too.

**No fix exists** if etcd goes back unseen to a backup that names the earlier forcing. That is, bit for bit, the state in which that forcing came later and etcd never went back.
