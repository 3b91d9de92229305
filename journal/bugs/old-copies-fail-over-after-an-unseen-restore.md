# Old copies fail over after an unseen restore has undone their rebuild

**Since fixed** by [the nodes' votes](../the-nodes-vouch-for-etcd.md), which has the present tests and limits. What follows is from before.

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What breaks.** B and C keep running, but are cut off. A rebuilds both elsewhere, and saves mail. A and the new copies go down, etcd's files are copied back,
and nobody says so. B and C return, fail over, and serve without that mail.

**Why no rule can tell.** Take a second run in which B and C are cut off at the same moment, A dies just then, and etcd is merely restarted. B, C and etcd hold
the same state in both runs, and get the same messages. In the second they must fail over: a failover that waits for etcd is promised to go on once etcd is back (`test_active_dies_while_etcd_is_dead`).
So they do in the first. The new copies may be on nodes that were added after the backup, so this holds for a cluster of three with one dead node, whoever B and C might ask.

**Narrowed.** The present copies did not have to be down. A ignored B and C, who were no longer its peers, so they failed over if they reached etcd first, even with a link to A.
Now A answers a copy that announces an older placement with its own, and that copy claims nothing for as long as it runs. After a restart it waits for A anyway.
It costs a new message. The model lacks it, since it only takes steps away. Test: `old_copies_that_have_met_their_active_do_not_fail_over_after_an_unseen_restore`.

**Tried, on paper.**

- *The unbroken watch, for failovers too.* Any database whose active dies during an outage of etcd would wait for an operator. That breaks the promise above.
- *Asking every other node whether it knows of a later placement.* One more dead node anywhere then stops such failovers, and the new copies may be on nodes that were added meanwhile.
- *Saving a lone move on a majority of the other nodes, and asking a majority.* It fails for added nodes too.
- *No lone rebuild.* That gives up the promise that a move needs only the active, and a forced one is forgotten in the same way.

The same holds for a deposed active that meets a copy whose disk was emptied: to both, the third node died and one disk was replaced.

**Nothing is deleted.** No record dismisses a copy that has saved a later placement. If the fork's numbers pass that, a copy goes only if the active's history includes
its own, by the epochs' ids. Otherwise it is set aside with an alarm, as is one that has diverged (`forked-copies-were-deleted.md`).
In one run with real processes the old copies served stale mail and took more. Once all five nodes met, each kept its files, and the database waited to be forced.

**Test.** `old_copies_do_not_fail_over_after_an_unseen_restore_has_undone_their_rebuild`, expected to fail. The second run is `the_same_copies_fail_over_if_their_active_died_and_the_coordinator_only_restarted`.
