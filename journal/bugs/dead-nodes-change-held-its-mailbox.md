# A dead node's change held its mailbox for a second

**Found by** the developer, in a trace of `test_large_messages_in_flight_at_a_kill_arrive_whole`. One database, which had not failed over,
wrote nothing for 0.9 s though it had room, while its reads went on.

**Cause.** A destructive change that was overtaken [holds its mailbox](../late-changes.md) until its sender confirms, for 1 s at most. A node's death ended the
holds that it had. But its changes that still waited, for room in the log or behind another hold, ran later and each started a new one.

**Fix.** When a node's link goes down, its destructive changes that have not begun are given up, as they would be after 9 s. If the node lives, it sends them again.
Those that wait behind a long change are left as they were.

**Wrong guesses.** That the account was being held to its fair share, or that its client was being probed. That sending again costs nothing: the tester of this fix
flapped a link, and a `DELETE` behind a long change never waited long enough to be given more time.

**Cost.** One more sending, if only the link failed. A change that is read from the link just after it went down can still start a hold.
The second tester saw that: eight `DELETE`s of a dead node behind a long `COPY` held the mailbox for a second each, as they did before this fix. So those are now given up when they would start a hold.

**Tests.** `a_change_whose_senders_link_went_down_while_it_waited_starts_no_hold`, `a_change_behind_a_long_one_outlasts_its_senders_link`.
