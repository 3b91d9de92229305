# A lease or a round trip for reads

**Problem.** A read must not be answered by an active that has been replaced. So far each read waited for an acker to
echo a probe. Most of a provider's calls are reads.

**Options.**

- *The round trip.* No clock is involved.
- *The round trip, with witnesses.* A call that reaches the active by way of another node carries the word of that
  node's passive copy: "I am in this session". The word is taken after the client asked, so it says all that an echo
  says, and it counts under the same rule. The active's own clients still wait for a probe, and so do those of nodes
  without a copy. So it saves two probes in three on three nodes, and next to none in a large fleet.
- *A lease* (`2cd2144`). A trusted acker's echo grants 250 ms, of which the active uses 225, counted from when it asked.
  A copy answers a fence, or opens an epoch, only once its grants have run out, and 250 ms after its own start. The
  prototype is complete in the server and the simulation. It left out the model, which has no clock.

**Numbers.** Three rounds of 4 s, with 64 clients and data that fits the cache, on a machine that other work shared.
Compare within a round. The round trip without witnesses is the "before" of `commits.md`.

| | round trip, with witnesses | lease |
|---|---|---|
| provider, operations per core-second | 3,489, 4,186, 4,991 | 3,757, 4,639, 5,635 |
| basic, operations per core-second | 1,092, 1,260, 1,786 | 1,142, 1,529, 1,960 |
| poll, p50 ms | 2.4, 1.6, 2.0 | 0.9, 0.9, 1.6 |
| poll, p99 ms | 9.4, 6.6, 9.6 | 5.7, 6.9, 8.8 |
| open (basic), p50 ms | 3.4, 3.2, 4.2 | 2.3, 2.2, 2.9 |
| open (basic), p99 ms | 18, 17, 18 | 14, 14, 16 |
| messages a call, provider | 0.7 to 0.8 | 0.2 |
| mail again after the active is killed, s | 0.17 to 0.22 | 0.35 to 0.57 |
| the same after it is paused, s | 1.11, 1.18 | 1.39, 1.47 |
| a deposed active whose clock all but stops | answers nothing | **answers a read** |

The failover times are those of `test_failover`. In two of the lease's provider runs, deliveries had a p99 of 0.8 and
1.6 s. We suspect the shared disk, but did not find the cause.

**Chosen: the round trip, with witnesses.** The lease is faster in every round, by about 10% in CPU and 1 ms in a read's
median. But it is safe only while no passive's clock gains a tenth on the active's, and a suspended virtual machine
breaks that without a trace. "No read is stale" would then have an exception that nothing can check, in a store whose
point is to check. It also adds a quarter of a second to each failover. No user notices the millisecond.

**A wrong guess.** We expected the random simulation, whose clocks jump and race, to catch the lease out. 400 seeds
did not: a silent node takes a second to be given up, and by then a lease has run out on any but a very slow clock.
It took the scenario `a_deposed_active_whose_clock_stands_almost_still_answers_nothing`.
