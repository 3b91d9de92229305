# The disk's threads kept memory

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** A node with one copy and a cache of 8 MiB crept from 52 to 81 MiB between bursts, where 72 are promised. It was left over from [the last fix](allocator-took-a-node-past-its-bound.md).

**Causes,** from a walk over the allocator's pages. Nothing leaks: what was in use grew by under 3 MiB in 25 rounds, while the process grew by 24.
- 16 MiB: the allocator keeps buffers of 16 KiB in pages of 512 KiB, and each thread has its own. Those went from 38 to 70, for the same 9 MiB in use, as the pool gained 29 threads.
  One buffer that lives on keeps such a page whole.
- 5 MiB: each thread's pages of small blocks.
- 4.5 MiB from the start: the 65,536 slots of the queue of incidents.

**Fix.** A read brings its buffers to the pool's thread. Up to 8 MiB of page buffers are reused, not freed. Near the bound the disk's threads give back what they hold. The queue holds boxes.

| MiB in a round, and after it, on tmpfs | round 1 | 10 | 25 | 40 | 60 |
|---|---|---|---|---|---|
| before | 58, 50 | 82, 70 | 88, 74 | | |
| after | 52, 44 | 68, 54 | 71, 64 | 73, 64 | 76, 65 |

These are single runs on a busy machine. The highest after the fix were 80 and 69.

**Wrong guess.** That reusing buffers would close the gaps. It still grows by some 20 MiB before it levels off, and that rest was not traced.

**Cost.** Up to 7 MiB more of spare buffers. The time was not measured.

**Left.** In a burst it passes the bound by up to 8 MiB, with 6 MB of the clients' messages in flight. Not tried: dropping the 8 MiB of log that are kept for a peer that is down.
And the flush map alone passes the bound from 128 GiB of pages on.

**Tests.** None fails without this fix and passes with it. `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` is still expected to fail, as is `the_map_of_200_gb_fits_in_the_64_mib_of_a_copy`.
With 32 senders it failed only in about its 25th round, and narrowly. It now has 128, which take the node to 84 to 92 MiB in the first round, and up to 106 in the fifth, with up to 25 MB of messages in flight.

**Measured again** on tmpfs: 16 senders level off at 55 MiB over 40 rounds, and 128 at 108. So a sender of 200 KB costs about 0.47 MiB. To stay within 72, a node with one copy could hold some 6 MiB
of incoming mail, not 128. Three accounts that wait behind long changes would then stop all its large mail, so that was not built.

[A window for mail that flows](bursts-took-a-node-past-its-bound.md) later closed it.
