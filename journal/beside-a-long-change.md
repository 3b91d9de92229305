# Mail beside a long change

## The problem

A long change closed its whole mailbox. On slow disks a delivery waited for minutes, and one for several accounts got "try again" after ten seconds.

## Options

1. Make an expunge logical: drop the UIDs from the sets at once, and free the mail later. Not built. The usage needs each message's size, so all entries must be read first
   anyway, and it does nothing for COPY.
2. Queue deliveries in a side list. Not built: APPEND must answer with a UID.
3. **Hold only the change's folders, and reserve its numbers.** A delivery shows nothing of a folder, so even a held one can take it, with a UID and a MODSEQ above the change's.

If the change is then refused or changes nothing, those numbers stay unused. The usage is half changed meanwhile, so a delivery passes only if it fits beside all that
the change may add. Otherwise it waits as before, and is never bounced on a guess.

Whoever met a long change used to finish it. Now a change that passes one starts a job for it if none is at work, or a deleted folder's mail might never be freed.
A step waits while another change of the account is being confirmed, since each step would overtake that one again.

## Quicker steps

For 100,000 messages in no cache, from `tests/bulk_costs.rs`. Times are inside the jobs, in a debug build with optimisation, on an overloaded machine: only their ratios mean anything.

| transactions / attempts / ms | level 2 | runs alone | with the head, batches and gathering |
|---|--:|--:|--:|
| COPY | 220 / 5,186 / 4,621 | 220 / 4,497 / 4,637 | 103 / 224 / 744 |
| DELETE of the copies | 226 / 4,663 / 4,793 | 221 / 4,523 / 4,903 | 102 / 219 / 592 |
| MOVE | 220 / 1,322 / 1,785 | 220 / 485 / 513 | 51 / 120 / 382 |
| EXPUNGE | 220 / 4,652 / 8,572 | 220 / 4,511 / 6,261 | 106 / 222 / 444 |

Batches and gathering were measured together. Gathering accounts for the attempts, from twenty a step to two, and batches for the steps.
Gathering runs only after a miss, so it costs nothing with warm pages. COPY still rewrites every leaf of stored messages, for their counts of references.
Counts kept as runs of ids would end that.

## Times

Three alternating runs on an otherwise idle 32-core EPYC, with three nodes on one disk. The first six rows are `candor-bench wide --conditions warm --runs 1`
on 100,000 messages, with Dovecot 2.3 and its one copy as the peer. In the last, a client delivers every 20 ms to an INBOX whose 983,040 messages (copies of 15) are being expunged.

| ms | before level 3 | level 3 | Dovecot |
|---|--:|--:|--:|
| STORE a flag | 459 to 587 | 11 to 18 | 26 to 53 |
| STORE a keyword | 957 to 1,096 | 21 to 26 | 41 to 77 |
| MOVE | 662 to 867 | 272 to 329 | 1,350 to 1,800 |
| COPY | 634 to 737 | 621 to 823 | 306 to 476 |
| EXPUNGE | 794 to 822 | 609 to 831 | 335 to 504 |
| DELETE | 630 to 739 | 467 to 686 | 273 to 374 |
| The longest wait of a delivery | 3,488 to 4,323 | 13 to 14 | |

So with warm pages COPY, EXPUNGE and DELETE gained little or nothing, and take 1.5 to 2.2 times as long as Dovecot's. The guess that their cost lay in
descents from the root was wrong. It is probably in the thousands of leaves of stored messages that each copy changes, 48 to a commit; that was not profiled.
The next things to try are counts of references apart from those leaves, and freeing stored messages after the reply.
