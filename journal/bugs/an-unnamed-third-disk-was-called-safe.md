# A third disk that no start waits for was called safe

**Found by** the tester of the commit rule. Among three nodes, a dead passive returned while etcd was down, and the status no longer showed two disks. Two disks then forgot a message in a power cut.
The third node booted 10 s after the others, which had gone on without the message.

**Cause.** The state ended once a third disk took the log. But etcd could neither name that disk nor note the commit, so a start waited only 2 s for it.

**Fix.** The state lasts while any reply has no trace. The loss itself stays in the fault model: to the two that start, the third looks as it would if it had never returned, and they must go on beside a dead node.

**Cost.** None.

**Test.** `two_disks::the_state_is_shown_until_a_start_would_wait_for_that_node`.
