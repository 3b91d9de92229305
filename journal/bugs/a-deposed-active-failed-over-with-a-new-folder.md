# A deposed active failed over with a new folder

Among three nodes, the active is cut off and replaced. Then etcd goes back unseen to before that, one passive gets an empty disk, and the other, the *holder* of the later mail, is down.
That harms two of four, so it is beyond the fault model. But the manual did not list it among what the votes do not cover, and the old active rightly waits: it does not count the new folder.

That doubt lived only in its role. Any activation ended it, since the old active had kept running, and so was trusted to vouch for the holder. The later mail was then set aside.

| What ended the role | Fix |
|---|---|
| The holder came back, and the new folder claimed before the holder had answered | Either candidate gives a third copy that is up 2 s. That was the first fix, and left the rows below |
| The active handed over to the new folder, as it would for a lying or slow disk | It hands over to no passive that may hide a successor |
| The holder deposed it, and died before a claim could record the doubt | An active that loses its role while it waits beside a new folder is no longer trusted, as if it had restarted |
| The same, before the new folder came | "I have promised another" proves that a later epoch existed. The active promises the next one, so a claim on the old record is doubted |
| It stopped cleanly after it had filled the new folder, and before the record named that. Its word of the stop then let the two start without the holder | A copy counts towards that word only in the folder that the record names |

Reading each fix found the rows after it. Seven of the ten scenarios in `cluster_scenarios/deposed_actives.rs` forked the log.
`test_among_three_a_deposed_active_does_not_fail_over_with_an_empty_disk` shows the third row on real nodes, which opened epoch 2 twice.

**The model** (`checks/model/src/deposed_active.rs`) begins after the harm, and has under 20,000 states.
It takes the active to have noticed its broken links, and a copy that stays up to answer within 2 s.
It found one more loss, which the simulator then showed. A superseded active used to raise the version that it had seen, and not its promise. If a swap of its own had landed unanswered,
the record had that version too, and the next claim was not doubted. The model needs the fixes of the first and third rows only with that older rule, and each of the others by itself.

**Wrong guesses.** That SIGTERM or `candor switchover` would show it on real nodes, as they do in the simulator. A real node hands over at a stop only with two ackers, and the command
was refused for the waiting database.

**Price.** If the holder is really lost and etcd has only restarted, a database whose active lost its role in that wait needs `force-activate`, where it used to go on.

**Left.** The raised promise is in memory. A restart makes the copy untrusted instead, which is no help if the emptied passive was its only acker: the manual lists that case.

**Since then,** [one rule](../only-named-folders-are-witnesses.md) has replaced the fixes of the first, third and fifth rows, and closed that case.
