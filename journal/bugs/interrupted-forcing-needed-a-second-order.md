# An interrupted forcing needed a second order

**Found by** the simulator: `forced`, seed 28,104,994, "hang: not healthy under load". All three copies answered, and waited with "the copies that answer have lost committed log".

**Cause.** Two logs had holes, and were whole between them. One was forced on without the other. It opened its epoch, which cut its log at the first hole, and did not get to publish. Then the other returned. Its log is longer, so it is the best, but nothing fills its hole any more. The order covered neither that log nor so late an attempt, and the simulator's operator stops with the faults. With a second order, as an experiment, every check passes.

**[The wait stays](../waits-that-must-stay.md):** going on would give up commits without an order. Give it again. The log that was cut is in `set-aside/`, but a failover does not read it there. The search is unchanged, so this seed fails.

**A second form,** seed 28,110,301, traced. etcd was restored, and the forced copy had both others set aside. It lost power while it seeded them, before it had published. Two empty copies and a doubted record look like
two disks that are not mounted, so it waits with that reason. Nothing is lost, and a second order ends it. The forced epoch in the third log does not show that the other disks are the ones that the operator saw.

**A third form,** seed 29,000,949, traced. All nodes lost power 0.7 s after the forced claim, before the epoch was opened, and etcd was then restored. The order went with the processes, so the two copies wait for the third, which cannot open,
as they did before it. No log has the new epoch. An order is kept in memory alone, by design (`failover::force`). No second order was tried on this seed.

**Tests.** `a_second_order_ends_the_wait_after_an_interrupted_forcing` and `a_second_order_ends_the_wait_beside_two_empty_copies`.
