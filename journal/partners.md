# Whom a forced or restored database waits for

**Problem.** In a cluster that had grown, such a database served nothing until every other had answered, since it cannot know which handovers it has forgotten.
So a fleet's restore took no mail until its last database was done, and one dead database blocked every forcing.

| Option | Outcome |
|---|---|
| Ask those that its own table names | Wrong: the forgotten handover is the one that it does not name |
| The mover notes each pair before it moves anything | A forcing often comes with a wiped etcd and dead nodes. A lost note would give a slot two owners |
| Derive the pairs from the numbers of databases | It stores least. But a restore does not know in which steps the cluster grew |
| **Each added database's entry lists its slots, for good** | Built. It trusts only the list that already said how many databases there are |

The others were only reasoned about. The rules of repair did not change. They were always for one slot at a time, and every database that can know a slot is still read.
Settling one database is what the model calls a mover that dies half-way, so the model is unchanged too. The simulator's `growth` now settles each database by itself, at a time of its own, and while another is silent.

| Growth | Databases waited for, before | Now |
|---|--:|--:|
| 2 to 4 | 3 | 1 |
| 2,400 to 3,000 | 2,999 | 1 to 6 |

Two partners that both copied accounts back would cancel each other's inflow for ever. So the higher waits while the lower can be settled.

The simulator found one more wait, in 8 of 2,000 seeds. A repair could not copy accounts back, since their target had a dead mover's inflow of other slots, which nobody cancelled.
A repair now ends such an inflow once it has stood still for 15 s.

Seed 5494 stopped both movers just after one had cancelled the inflow that the other then released: [released-slots-had-no-owner.md](bugs/released-slots-had-no-owner.md).

A restore has no list, and makes one from the tables that it will restore. It makes none if a table may differ from what it read: after damage, or with log in doubt in mid-growth.

## A mailbox in quarantine

It failed its whole handover, of up to 64 accounts, which was copied again each second, and `grow` never ended.
Moving it with a hole would cut it off from the copies, log and archive that may still repair it. So its slot stays, the command says so and ends, and the cluster looks again each minute.
The mover asks once for each account that is to move.
