# A stand-in deleted what a forcing gave up

**Found by** a review of the design, and then by the tester of the core. A stand-in that was down during a forcing erased the last copy of a confirmed message within seconds of its return.

**Cause.** A release emptied every file whose records were of an earlier epoch, whether or not the active's log had them.

**Fix.** A release carries the active's last epochs. Records beyond those are set aside if a timeline has begun since, if their own commit positions show that they were committed, or if restarted disks ended their epoch without that node (`stand_in::given_up`).
That happens on an operator's word, and among three nodes when the third is down, as the tester of the commit rule showed. Neither begins a timeline, so the record notes the last eight such epochs. The status has an alarm for the entry.

To set aside every such tail would need none of that. But the files of a deposed active nearly always have one, so each failover would raise an alarm.

A commit that a returning stand-in knows of no longer makes a later start wait, once a published epoch has ended that log.

**Cost.** A release has up to 64 epochs of 24 bytes. The vouched case holds from format level 7 on.

**What is left.** No command takes mail out of such an entry. The record lacks the note if the vouched activation is interrupted between opening and publishing.

**Tests.** `test_what_a_forcing_gave_up_while_it_was_down_is_set_aside` and `test_so_is_what_an_operator_vouched_for`, and `what_a_forcing_gave_up_is_set_aside` and `an_ordinary_failover_sets_nothing_aside` in the simulator.
