# Mail was given up though a source was only down

**Found by** reading the [fix that gives up a message](nothing-gave-up-a-lost-message.md), then with real processes. `user salvage --accept-data-loss` expunged a message whose
page was in an archive that was away, and one whose page was in the old copy of a dead node. `give-up-accounts` had the same checks, and the automatic cuts had none.

**Cause.** Repair calls a page lost when no source *that is up* has it. The only other check was the command's look at the status. That left out the archive, a dead node that
still had a copy of some other database, and a copy that the active could not reach or had not asked yet. A cut in the graveyard also took its first leaf if that was merely under repair.

**Fix.** The active gives up or cuts only a page that is without a source (`Fetcher::has_no_source`): every other copy is linked and has failed it for whole rounds since the last
link came up, and two searches of the archive, some rounds apart, have ended without an error. The commands ask again for a while. They also refuse for each dead node that the database may have left, and for an old copy that is closed.

**Tests.** `nothing_is_given_up_before_every_copy_has_answered`, `no_node_is_cut_out_while_a_copy_is_away`, `test_no_message_is_given_up_while_the_archive_is_away`,
`test_no_message_is_given_up_while_a_dead_node_with_other_copies_may_have_its_page`.

**Cost.** While a copy or the archive is down, a lost graveyard keeps accounts from being created and deleted. The status has a new field, `silent_old_copies`.
The active knows nothing of old copies that it cannot reach. So a cut, which takes no mailbox's mail, does not wait for them, and the commands go by what the node that they ask can reach.
