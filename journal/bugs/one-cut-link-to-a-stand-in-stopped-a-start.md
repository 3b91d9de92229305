# One cut link to a stand-in stopped a start

**Found by** the tester of the core. After a power cut the preferred copy claimed the epoch, and waited for ever for a stand-in that only it could not reach.

**Cause.** A candidate kept its claim while a stand-in was silent, and asked only over its own link.

**Fix.** It asks such a node through the other copies, and fetches log that way too. Giving the claim up would have been simpler, but beside a dead stand-in the copies would then claim epochs without end, and two cut links could still stop them all.

**Cost.** Two more kinds of message, from format level 7 on.

**Tests.** `a_copy_that_does_not_reach_it_gets_its_log_through_another`, in the simulator.
