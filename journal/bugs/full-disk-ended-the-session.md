# A long change that found no room ended its session

**What broke.** On a full disk, a large COPY or STORE got `BYE`, "it is not known whether the change was made", if weighing it took over 2 s.
It was known: nothing had happened. The user never heard that the disk was full, and `test_space` would have failed on a slow machine.
**Found** by a review of [the fix for refused changes](refused-changes-happened-anyway.md), which caused it, and shown with slow disks.

**Cause.** After `Advancing`, the router takes `NoRoom` for doubt, since that mostly leaves no receipt. A long change's survey does leave one.

**Fix.** The refusal that comes from a receipt is `FoundNoRoom`, which holds for every sending. The router passes it on as a plain `NO`.
It cost one more answer between nodes.

**Tests.** `a_long_change_that_finds_no_room_leaves_its_mailbox_open_and_unchanged`,
`a_long_change_that_has_ended_for_lack_of_room_is_refused_outright`.
