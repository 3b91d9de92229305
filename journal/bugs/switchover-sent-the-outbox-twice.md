# A switchover sent the outbox twice

**Found by** the tester of clients and connectors. Of 120 waiting redirects, up to 99 reached the relay twice.

**Cause.** The former active went on with the tries that it had queued. Postponing an entry succeeded even if another node had just done so, so it claimed nothing.

**Fix.** Only the try that takes the entry off the schedule may go on. A queued try is also dropped if its database is no longer active on the node.

**What stays.** A node that hangs for over 5 s just after its claim can still repeat those four of an account.

**Cost.** One more look-up in a page that the step changes anyway.

**Test.** `test_a_switchover_repeats_no_more_than_the_relay_had`, in which the old code repeated 44 of 60, and the second claim in `a_redirect_waits_ever_longer_and_leaves_nothing_behind`.
