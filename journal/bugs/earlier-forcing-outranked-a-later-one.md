# An earlier forcing outranked a later one

**Found by** the tester of the core. Two copies were forced on twice. etcd was wiped, and the third was forced on with an empty one, and took mail.
When one of the first two returned it won, and that mail was set aside. In a second form, two forcings got the same epoch, so one UIDVALIDITY and UID named two messages.

**Cause.** A timeline began at `max(time, last epoch) + gap`. For 48 days after any timeline the clock played no part, as in
[two-restores-shared-a-uidvalidity.md](two-restores-shared-a-uidvalidity.md). And the rule took a higher timeline for a later one.

**Fix.** Forcing and restores share `Epoch::next_timeline`: the time plus whole gaps. A failover waits if a copy has mail on a timeline that the best log never knew,
unless the record names the best one's, or two copies have that and the record does not name the other (`rule::unordered_timeline`).

**A miss,** found by the tester of this fix. If the earlier copies had moved since, the later ones had no voice, and lost without a wait. Now the record's own timeline counts as a rival.
Only the earlier mail can be kept then, and forcing sets the later aside.
That in turn stopped a database whose record was merely restored to an epoch that a later forcing had given up, as the next tester found. The record [now names its timeline](restored-record-passed-for-a-rival.md).

**Another,** found by the second tester of the core. The archive had the higher timeline, so it took no more log, and a restore gave the mail that had been given up.
We had written that nothing knows of the earlier forcings, but the archive does. Now the order has its last timeline as a floor.

**A third,** found by the tester of the core. etcd was then restored from a backup of the earlier forcings. Its record named their timeline, so one returning copy won unasked.
Now a doubted record that names a timeline counts only if two copies have it (`a_restored_record_does_not_show_that_the_timeline_of_one_copy_is_the_later`).

**Tests.** `a_forcing_outranks_the_last_timeline_of_the_archive`, `a_forcing_learns_the_last_timeline_but_waits_for_no_hung_archive`,
`two_forcings_that_know_nothing_of_each_other_get_different_timelines`, `a_higher_timeline_beats_one_that_it_never_knew_only_if_it_is_known_to_be_later`,
the simulator's `a_copy_that_was_forced_on_more_often_but_earlier_wins_no_failover`, and `test_forcing.TwoTimelines`. The model has no forcing, and the simulator's orders have no floor.

**Cost.** The returning copy stops the database until an operator chooses. A forcing may use up two gaps of epochs. A new reason to wait.
The order has a new field on the links. A hung archive adds up to 2 s to the command.

## Order by descent

Numbers still decided in two places, both found by reading. A record that was not known to be restored let its timeline beat every lower one, so a returning copy with the latest mail was set aside unasked.
And an active of the earlier forcings, back from a pause with its acker, wrote its own record over that of the last.

No numbering can mend that: the last forcing knows nothing of the others, and any margin that it added they would have added twice.

**Fix** (`failover::lineage`). The record lists the timelines that its forcings knew of: its own earlier ones, those of the copies that answered, and the archive's. One timeline is later than another only if that is in
its log or in this list. An active that meets any other, in a copy or in the record, steps down. The failover then waits for an operator.

**Cost.** That wait also comes if the unknown timeline was in fact the earlier. In a database that has been forced, a failover gives a copy that is up 0.2 s to speak.

**Tests.** The simulator's `rival_timelines`, which both fail if numbers decide, and `a_timeline_descends_only_from_those_that_its_forcings_knew_whatever_their_numbers`.

**Left.** While no node with the later mail is up, and etcd has gone back unseen, nothing can stop the earlier timeline. A record has no list if an earlier release forced it, or if etcd was wiped since.
If the two timelines share no node, the lower one's copies have no voice, and are set aside with an alarm. An archive that answers too late is stuck as above.

**An attempt at the record without a list.** We let it count as one that knew no other timeline. The active then stepped down for the returning copy. But a failover waits for a third copy's word only if the record has a list,
so another active came at once, and the mail was set aside all the same. And the simulator's `copies_on_a_forgotten_timeline_yield_to_them` failed: after an upgrade, a database that had been forced in the right order stopped for an operator.
Without a list nothing tells those two apart, so a fix would stop both. It was not kept.

The test is `a_copy_with_a_forcing_that_an_earlier_releases_forcings_never_knew_is_kept_too`, which is expected to fail. A wiped etcd leaves a record without a list too, and has no test of its own.

## A record without a list

That attempt has now been kept, with what it lacked: a failover waits for the third copy's word in every database that has been forced or restored. A record without a list knew no other timeline, and the test above passes.

The price is the one that we had refused: a database that was forced twice in the right order also stops, if its list is gone and a copy returns with mail from the first time. Nothing tells the two cases apart, and in one of them going on hides confirmed mail.
Writing the list into the log would spare that stop after a wipe of etcd. It would not help with the forcings of earlier releases, and would lose no less mail, so it was not built.

**What no design can order.** Two forcings share no node, no archive answers, and etcd goes back unseen between them. Then neither had any input from the other. Swap the order in which they ran, and set the clocks so that each reads what it read before:
all bytes are the same. So nothing can tell which is the later. Their copies meet only once one side holds the record, and the other side's are set aside with an alarm, never deleted. A later check found that this argument [holds](../limits-and-operators-checked.md#the-rows-of-the-fault-model).
