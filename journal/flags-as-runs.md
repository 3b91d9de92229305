# Flags and MODSEQs as runs

## The problem

A STORE rewrote each message's entry and moved its key in an index of MODSEQs. `mail`'s `tests/bulk_costs.rs` counts, for 100,000 messages that were delivered one by one, in no cache:

| transactions / attempts / kB of log | level 2 | runs | runs, head, [batches and gathering](beside-a-long-change.md) |
|---|--:|--:|--:|
| STORE a flag | 220 / 607 / 8,798 | 2 / 35 / 409 | 2 / 11 / 350 |
| STORE a keyword | 244 / 632 / 16,469 | 4 / 33 / 53 | 4 / 14 / 151 |

## Options

- One bitmap for each flag and keyword. Not built: a message's keywords keep their order and spelling, and MODSEQs would need a structure of their own.
- One key for each run. Not built: mail that arrives one by one has a run for each message.
- **Chunks of 128 UIDs**, each with its distinct sets of flags and runs over them: 4 bytes a message at worst, usually. Keywords over 128 bytes stay in the entry, or a chunk could reach 4 MB.

Entries are not rewritten, by a STORE or by the conversion. Their stale flags are what salvage falls back on.

## News without an index

News used to come in the order of MODSEQs, so that one pair marked how far a session had got. With only each chunk's highest MODSEQ, each part of
long news would have had to read all changed chunks again. Keeping each chunk's lowest MODSEQ too does not help a session that is far behind.
So news now goes by UID, in *rounds* that each have a fixed highest MODSEQ. No HIGHESTMODSEQ is told before a round's end.

## Mistakes

Salvage first marked a message whose chunk was lost with MODSEQ 0. The filter for CHANGEDSINCE then dropped it, and the command ended with 0 and less mail.
The black-box test for a lost leaf of flags found that before it was merged. The mark is now the highest value.
