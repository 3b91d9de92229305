# A lone active rebuilt no copy after a mere restart of etcd

**Since fixed** by [the nodes' votes](../the-nodes-vouch-for-etcd.md), which has the present tests and limits. What follows is from before.

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** Both passives were gone, etcd restarted, and mail waited. It began with the rule of the unbroken watch (`deposed-active-rebuilt-after-an-unseen-restore.md`).
The only way out was to bring up a dead node's config on an empty disk.

**Why no rule can tell.** In one run etcd is down for a while. In another the active's connections are refused for as long, while the other two fail over,
save mail and die, and etcd's files are put back. The active, the new node and etcd end in the same state, and have seen the same. Rebuilding in the first loses mail in the second.

**Tried, on paper.**

- *etcd's term, revision or raft index.* Files that are put back go on from the same numbers as after a restart.
- *Trusting a short gap.* A failover and a restore take about as long as a restart, and no clock may decide what is true.
- *Taking an ordered move for consent.* The planner orders them too, and so did the operator in the run that lost mail.

**Fix.** `candor coordinator not-restored` says what only the operator knows. It names the watch that each waiting active has then, so it excuses no later break.
The rebuild then begins a new timeline (`wrong-word-on-a-restore-reused-uids.md`). A restore that was noticed still needs an acker's word.

**Left.** Mail waits for that command. If it is given wrongly the database goes on without its latest mail, and the other copies are set aside on their return.

**Cost.** A command, a message, and a field in a copy's status.

**Test.** `a_lone_active_rebuilds_on_an_operators_word_for_its_present_watch`, `test_it_rebuilds_a_copy_on_an_operators_word`.
`test_it_rebuilds_a_copy_though_etcd_has_restarted` is expected to fail.
