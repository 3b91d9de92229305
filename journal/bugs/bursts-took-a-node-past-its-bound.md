# Bursts of mail took a node past its bound on memory

**Found by** the check of the promises. It was left over from [an earlier fix](disk-threads-kept-memory.md).

**Cause.** A node read every sender's message at once, up to 128 MiB, whatever its bound. Each LMTP session also kept a buffer of 64 KiB or more for good.

| Option | Outcome |
|---|---|
| A budget of 6 MiB for a node with one copy | Not built. Three accounts behind long changes would stop all large mail |
| Hold mail back while the process is near its bound | Not built. Idle connections or slow readers would then throttle a large node |
| **A window for mail that flows, inside the budget** | Built |

**Fix** (`intake::window`). A piece over 16 KiB needs a place in the window, and the rest of the mail waits in its sockets. A piece that is stuck for 2 s stops counting,
an account has one message in the queue, and nobody waits over 10 s. So the window refuses nothing. It has 2 MiB, and 12 MiB for each further copy.
LMTP reads a message's first bytes in small steps, and frees its buffer afterwards.

| Peak MiB with messages of 200 KB, where 72 are promised | round 1 | round 15 | rounds 30 to 39 |
|---|--:|--:|--:|
| 128 senders, before | 91 | 102 | |
| 128 senders | 51 | 57 | |
| 32 senders, before | 49 | 62 | 66 |
| 32 senders | 42 | 49 | 51 |

These are single runs on tmpfs, on an overloaded machine. The growth over the first rounds is half of what it was, and levels off.

**Wrong guess.** At first every piece needed a place. One greedy account then filled the window, and `test_a_greedy_account_is_refused_before_its_messages_and_its_neighbour_is_not` saw no refusal in four of four runs.
Now one account at a time goes past the window, as far as its share of 8 MiB. The table is from before that change.

**Cost.** The run with 128 senders took 174 s instead of 137, under a load from others that varied. On a node with one copy, eight slow uploads can delay a message of over 16 KiB by 2 s,
and a crowd of them by 10 s. While mail is stuck, only the budget of 128 MiB bounds it, as before.

**Tests.** `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` was expected to fail, and passes. The earlier load is back as
`test_a_node_with_one_copy_does_not_creep_past_its_bound_under_32_senders`. That load stayed within the bound before the fix too.
