# Reads that wait for a repair hold up other reads (open)

**What broke.** Promise 8, in `candor-bench storm --variant capped`: a p99 of 2.3 s for reads of lost mail, and of 2.8 s for other reads and deliveries, with 335 "try again" and 8 new epochs.
[storms.md](../storms.md) once had 0.5 s, 6 ms and 14 ms. 509fc70 has it too.

**Found by** the check of the promises, with that benchmark.

**Cause.** Three rules that came after those figures. None knows that a read waits for a repair, which under the cap takes hundreds of milliseconds.

1. An account has 8 reads of messages at once on a node, and one once the node has 64 (`imap::outflow`). The burst is 200 reads, many of them by a few busy accounts, whose other reads queue behind it.
2. With 128 operations under way, each command needs a pass (`router::admission`). Reads that wait keep theirs for up to a second, and narrow the window for all.
3. If the liar with the actives reports its storm before the other does, its actives move, also to the capped node. That link then carries their log and their clients' mail, beside the patches.
   The queue there makes the one sound node a suspect, and they move again.

These are p99s in milliseconds, one run a row, at load averages of 110 to 175. The first two rules were switched off in a trial build, which also had [a second log file](../a-second-log-file.md).

| rules in force | pages | the liar's actives | affected reads | other reads | deliveries | failed |
|---|---|---|---|---|---|---|
| both (150d936) | 40,000 | stayed | 1,518 | 1,499 | 63 | 0 |
| both | 15,000 | moved | 4,028 | 4,497 | 4,554 | 487 |
| only the passes | 15,000 | stayed | 1,125 | 781 | 296 | 0 |
| neither | 15,000 | stayed | 963 | 78 | 115 | 0 |
| neither | 15,000 | stayed | 1,256 | 95 | 116 | 0 |

So the first two delay other reads. The third was seen in one run, the only one with slow deliveries and errors. The noise is large, and the shares are not known.

**Wrong guess.** That the move was the whole cause. Other reads wait for seconds without it.

**Why it is open.** The turns and passes are what keeps a node within its memory and a greedy account from its neighbours. To give them back safely, the active must tell the client's node that a read
waits for a repair, and have it ask again later. That changes the link's protocol and each read's path. The move is right with one liar, and the second is not known yet when it begins. No mail is at risk.

**Test.** `reads_that_wait_for_a_repair_hold_up_no_other_read_of_their_account` shows the first rule, and is marked as expected to fail. Only the benchmark shows the other two.
