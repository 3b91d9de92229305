# Open: old copies fail over after an unseen restore has undone their rebuild

**What breaks.** B and C keep running, but are cut off. A rebuilds both elsewhere, and saves mail. A and the new copies go down, etcd's files are copied back,
and nobody says so. B and C return, fail over, and serve without that mail.

**Why no rule can tell.** Take a second run in which B and C are cut off at the same moment, A dies just then, and etcd is merely restarted. B, C and etcd hold
the same state in both runs, and get the same messages. In the second they must fail over: a failover that waits for etcd is promised to go on once etcd is back (`test_active_dies_while_etcd_is_dead`).
So they do in the first.

**Tried, on paper.**

- *The unbroken watch, for failovers too.* Any database whose active dies during an outage of etcd would wait for an operator. That breaks the promise above.
- *Asking every other node whether it knows of a later placement.* One more dead node anywhere then stops such failovers, and the new copies may be on nodes that were added meanwhile.
- *No lone rebuild.* That gives up the promise that a move needs only the active, and a forced one is forgotten in the same way.

The same holds for a deposed active that meets a copy whose disk was emptied: to both, the third node died and one disk was replaced.

**Nothing is deleted.** No record dismisses a copy that has saved a later placement. If the fork's numbers pass that, a copy goes only if the active's history includes
its own, by the epochs' ids. Otherwise it is set aside with an alarm, as is one that has diverged (`forked-copies-were-deleted.md`).
In one run with real processes the old copies served stale mail and took more. Once all five nodes met, each kept its files, and the database waited to be forced.

**Test.** `old_copies_do_not_fail_over_after_an_unseen_restore_has_undone_their_rebuild`, expected to fail.
