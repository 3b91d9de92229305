# Reads that waited for a repair held up other reads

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

**Fix,** one for each cause.

1. A read that has taken 15 ms leaves its turn to its account's next, whatever it waits for. An account has 64 such reads at most, and a node 1,024. They still make later replies small.
2. From level 4 the active answers `Repairing` to a session's read that needs a bad page. The reader's node takes that account's passes out of its window, and asks again. The page stays urgent meanwhile.
3. A bad page counts towards a storm only once it is repaired, and not if a peer has failed one in the last 10 s. So with two liars neither becomes a suspect.

These are p99s in milliseconds for seeds 1 and 2. The four runs shared one otherwise idle machine, on tmpfs.

| | affected reads | other reads | deliveries | new epochs | repaired in |
|---|---|---|---|---|---|
| ec6ae22c | 311, 502 | 275, 310 | 243, 197 | 6, 6 | over 60 s |
| all three | 197, 321 | 50.4, 42 | 42, 39 | 0, 2 | 35, 33 s |

The first two without the third ran only on an overloaded machine. The actives moved in both runs, and other reads had 256 and 4,011. They were not measured apart.

A job that is answered `Repairing` is not dropped at once, or its page would be background work until the reader is back.

**Cost.** A round trip for each read that meets a bad page. A lone liar is suspected after 250 repairs, not 250 finds. One whose pages cannot be repaired is never suspected for a storm.

**Left.** In the first half second other reads still had a p99 of 353 and 434 ms. Probably they need lost index pages, which share the capped link with the burst. The limit of 50 ms was missed once, by 0.4.

**Tests.** `reads_that_wait_for_a_repair_hold_up_no_other_read_of_their_account`, `queries_that_wait_for_repairs_take_no_room_and_narrow_no_window`,
`a_read_of_a_damaged_page_is_told_so_from_level_4_and_its_retry_waits_for_the_repair`, `a_storm_on_two_disks_puts_no_active_on_the_node_that_sends_all_patches`.

**Later** the benchmark got bystanders: users of the damaged databases who get no mail, and so lose no page. In two runs of 0f838550 at a load of 63, their reads took up to 152 and 206 ms
in the first 2 s, against a quiet p99 of 24 and 42. Other reads had a p99 of 399 and 603 in the first half second. So lost index pages may explain much of the wait, but these runs do not clear the rest.
The capped variant had not started since `candor dev` got ports for POP3, which its proxies used too.
