# Copies, decoded sizes and long lists

Three lines of the wide benchmark took over twice Dovecot's time.

## Deleting a folder of copies

COPY and its undoing changed one byte in each stored record. Those lie among the structures, about 20 to a leaf. With the counts
in a record of their own, a byte each, `tests/bulk_costs.rs` gives this for 100,000 messages. The times are inside the jobs, on a busy machine.

| | transactions | kB of log | ms |
|---|--:|--:|--:|
| COPY | 104 to 51 | 7,248 to 6,000 | 883 to 244 |
| DELETE of the copies | 104 to 52 | 3,063 to 902 | 725 to 137 |
| EXPUNGE of last copies | 108 | 1,929 to 1,908 | 549 to 448 |

The last row has to read and free each record, so it gains nothing. An expunge of one message reads one more leaf, to learn that it has no copy.

## BINARY.SIZE

Counting at delivery would make the first command quick too. But it needs a new form of the structure, costs every delivery a pass over
its attachments, and does nothing for old mail. So the size of a part of 1 MiB or more is saved as a summary when it is first worked out.

## LSUB

It fetched all 2,000 names to show 100, in two round trips, and then rested for 4 ms, as any listing of many names does. It now asks for
the subscribed ones alone. The active still looks at every folder, since one that is not subscribed may hold a special use.

## Beside Dovecot

One run of `candor-bench wide --conditions warm --messages 10000`, on a machine with several times more work than cores. All answers agreed.

| ms | Candor | Dovecot |
|---|--:|--:|
| COPY; EXPUNGE; DELETE of 10,000 | 60; 41; 36 | 34; 32; 31 |
| LSUB | 1.4 | 0.3 |
| BINARY.SIZE of 50 MB, after the first time | 5.0 | 0.5 |

## What stays

A flag on a random old message of 30,000 moves 234 kB. Changing the head costs 147, and reading the old flags takes three more pages,
so 196 is this layout's floor. The aim of 160 would need the flags to be written unread.
