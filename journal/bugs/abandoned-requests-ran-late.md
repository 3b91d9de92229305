# An abandoned request undid later orders

**Found by** the tester of the known bugs. An `expiry set` waited in a paused node while its sender left unseen. It then undid a later `expiry off`, and mail was destroyed. A late `user restore` or `user add` made a deleted account again.

**Cause.** Each handler had to ask whether its client still waited, and only those that edit an account did.

**Fix.** The guard asks before any request but a GET. It also makes the sender the *requester* of the request's task. The three places where a change leaves a node ask that again:
a call to a database, a swap in the coordinator, and an order to force a database or to change a disk. A swap is asked for after the read that it expects, so it is bound to a state
that its sender outlasted. Passing the sender to each handler was not chosen, since the next handler would forget it again.

The tester of this fix still had a deletion run after an ordinary close, with an empty line behind the request. The check now also asks the kernel for a hang-up.

**Cost.** A change that may undo something waits for a TCP keepalive, up to 1 s, if its sender has been silent for 0.1 s. One that only adds accepts 1.5 s of silence, so imports and restores do not wait at each step. A client that leaves unseen within that time is still not noticed.

**Test.** `test_late_requests.Abandoned`, which fails on 658b3b48.
