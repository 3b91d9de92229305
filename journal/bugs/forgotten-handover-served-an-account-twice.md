# A forgotten handover served an account twice

**Found by** the tester of the admitted limits. All three copies of a source lost their last second of writes, before etcd had noted them. The source took mail
for accounts that it had handed over, and the mover then deleted that mail: 463 of 1,351 confirmed messages in one run.

**Cause.** After a start that no running copy vouched for, a table of slots was doubted only if it had a closure. One from just before the closure was believed.
We had called this impossible to fix, but the target's table has the handover.

**Fix.**

- A table keeps the count of skips at which it was last known to be right, and the database serves no slot at any other count. The count lies in a closure that has ended,
  so nothing new is stored, and this holds at every level.
- If the plan leaves the database no handover, it is settled without its partners. So after a finished growth, one dead database holds up no other.
- A first version served nothing until it had saved that. A lost page of receipts then stopped reads too, so the active now also remembers the order.
- The model then found two owners once more: an order to settle that came late, after the disks had forgotten a second time. From level 5 on, that order names the count.
- A source deletes moved accounts only once etcd has noted the target's commits. Otherwise a target that forgot them would have opened empty slots, and bounced their mail. That case is from reading.

**Cost.** In a cluster that has grown, a database serves about half a second later after all its nodes have restarted. In mid-growth, or without a plan, it also waits for its partners.

**Tests.** `test_forgotten_handovers`, in which 658b3b48 kept 7 of 25 messages. The model's and the simulator's disks now forget on either side:
`disks_that_forget_on_either_side_leave_one_owner` and `each_account_has_one_database_after_disks_have_forgotten_handovers`.
