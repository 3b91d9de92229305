# The new limits of 0.5.0, and its operators' commands, checked

Someone who had written none of release 0.5.0 read the code behind removals, forcings, restores and upgrades, and crossed these features on the running programs.
They also judged each row that the fault model had gained, and each promise that had been narrowed. The verdicts are model-labelled.

## What was found

Each was first shown on real nodes, except where it says otherwise.

**A deleted account got its successor's name.** An operator deletes `ann@`, adds `ann@` for another person, and renames that account. A forcing undoes all three, so the first person's account is back.
The note of a rename names only an address, so `confirm-accounts` gave the second person's name to the first person's account. Now no rename is repeated for an address whose deletion was undone too.
The account's id in the note would be more exact. But an operator who adds a lost account again gives it a new id, and its rename should be repeated.
A rename whose node died in the middle had the same flaw, since its entry stayed open past the account's deletion. A deletion now ends it. That one was found by reading, and has only a unit test.

**`node remove` missed an earlier data folder.** etcd's record said only whether a change of folder had been seen. After a wipe, or under release 0.4.0, "none seen" passed for "none made", and the command told the operator to wipe a node that had set mail aside.
The record now has three values: unchanged, changed and unknown. Release 0.4.0 drops the field when it writes the record, which gives "unknown", also after a step back. So does an etcd that has been wiped or restored.

| when "unknown" should need the operator's word | verdict |
|---|---|
| **Always** | Built in the end, since it alone leaves no gap. The price: every node that has run 0.4.0 needs the option, and operators may learn to give it unread. So the refusal names its reason |
| Unless the folder has a mark that it is the node's first | Folders of 0.4.0 have no mark, and a node can go from its first folder to another and back |
| If any database has been forced or restored | Built first, and wrong. A copy can diverge without a forcing, as after `coordinator vouch`, and such a folder was still missed |

**A removed node was a majority for a node with an empty disk.** Among three, the emptied node counted itself, though it had forgotten everything. After a confirmed removal, with etcd down, the removed node's token opened it.
A node whose folder has no format level now needs a majority of the other nodes. It takes no level from a peer before that, so that a restart does not end the rule.
Demanding etcd would be stricter. But an emptied node that is cut off from etcd serves clients today, and `test_unheard_level` holds it to that.

**A forcing can still undo a lockout unseen. This is open.** While etcd hangs, two of three nodes save the order, and the operator gets 503. One of them dies, and the other returns with an old disk.
Its answer counts, since only an empty copy is doubted, and the user logs in. With an empty disk instead, the login waits.
An old disk looks like a restart. So the cure is to close all logins after each forcing in which most nodes have restarted, which is nearly every forcing, or to apply no lockout without etcd. Neither was built.
A second look found no cheaper cure. The third node may have died before etcd hung, and etcd cannot tell silent nodes from dead ones. Then no survivor has a trace of the hang.
A note of the hang on each disk would make the test pass, since its third node saw the hang, but would leave the bug.

**Mail needed etcd until the accounts were confirmed.** The names that a forcing has given back were listed only in etcd, and a node reads that list at its first recipient in each epoch.
If etcd was down by then, every recipient of that database got `451`. Release 0.4.0 delivers in the same test.
Now the [timeline's record](timeline-record.md) has the list too, and a node reads it there if etcd does not answer. etcd still comes first, since only its list shrinks as the operator settles disputes.
The forcing writes the record before it answers. If that fails, or the level is still 5, the active writes it within a second of its first chance. Mail still waits if etcd dies before that.
Reading the list into each node's memory at the forcing would have been less code. But a node that was down then, or has restarted, would lack it.

## The rows of the fault model

A row holds if each design that avoids it breaks something that release 0.4.0 already promised. A cost alone is no reason.

| row or promise | verdict |
|---|---|
| No third disk was in reach, and both others forget | **Holds.** Among three nodes mail must flow while one is down, and then there is no third disk |
| They forget more than the 16 MiB that a stand-in keeps | **Fails.** The size is a choice: a stand-in could keep more, or become a copy. It is a known issue now, judged from the row alone, with no test |
| The same among three nodes, with etcd out too | **Holds.** Promise 36 makes mail flow then, and nothing else can hear of it |
| The third disk forgets too, or is a stand-in that etcd has forgotten | **Holds.** Only a start that waits for every node avoids the second case, and promise 35 forbids that |
| Another program destroys every log, and the active's twin | **Holds.** Every file that has the commit is gone. There are four of them, as there were before, and any number can be destroyed |
| Two forcings with no node in common | **Holds.** Nothing shows their order, so a wait would leave the operator the same guess. One side is set aside either way, and put-back returns it |
| `restore --at` has all of a long change, and promise 70 | **Holds.** The change took effect between its command and its reply, like any other. A design that commits it last has the same surprise for its last moment |
| A node that missed a removal, before `node remove` has succeeded | **Holds.** A node that was only cut off must go on serving |
| The same after its success, and promise 111 | **Fails.** Promise 36 lets a restarted node wait for etcd, and one that waited would trust no removed node. The promise has its old words again. The empty disk is mended in part, and the rest is a known issue |
| A restore for `candor dev` lacks a lockout | **Fails.** A restore for real hosts avoids it, so the design exists. It is a known issue again, since the cure makes most such restores wait for `confirm-accounts` |
| A renamed account keeps a forgotten holder's UIDVALIDITY, and promise 145 | **Fails.** Release 0.4.0 avoided it, and its promise allowed that. The cost was one more download after each rename. The argument shows only that no design avoids both. It is a known issue now |
| Two restores show the same UIDVALIDITY | **Holds**, and is narrower than it was. Random values would make it rare, but not impossible |
| The new waits for a third disk, for stand-ins and for saving an order, and promise 36 | They are prices that were chosen, and the changelog names them. They do not claim that no design could go on |
| Promise 123 begins at level 5 | A choice too, with its step in the changelog |
| Promise 129 was deleted | It is back. `enotify` waits for level 6, so it applies again, and it has a test |

## Where nothing was found

| tried on the running programs | result |
|---|---|
| A forcing that undoes `upgrade finish`, and a migration after it | The UIDVALIDITY rises |
| A forcing at level 5, then all nodes back to 0.4.0, forward, the finish, the confirmation and put-back | A raised value stays the same, and an undone suspension holds throughout |
| A forcing by 0.4.0, confirmed and put back at level 6 | The same. A second put-back adds nothing |
| A restore by this release, after the finish, to a time under 0.4.0 | The same mail, and a higher UIDVALIDITY |
| An archive that both releases have written, verified and restored by each | The same mail |
| A session that is open across a forcing, on a node without a copy | It is closed, and shows no lower value. The test was not kept, since a stand-in can spare it the forcing |
| An export of ten scripts with odd names, such as `..` and `a.sieve`, and a migration of it | The same names, and the same one is active |

These were only read: pruning beside an unreadable manifest keeps all packs, `node add` widens no address unasked, and no account moves before its database is confirmed.
The changes to uploads under a mount point, and to put-back from a damaged copy, were not tested anew.

`test_a_node_that_missed_a_removal_tells_the_removed_node_nothing_of_any_account` failed in one of two runs, in its set-up. The paused node heard of its own removal when it went on, and stopped, so the test's link never came. That race in the test is not mended.

**Tests.** `test_crossed_forcings`, `test_forgotten_removals`, `test_unmounted_removal.UnwatchedChange`, `test_orders_saved_first.OldDisk`.
