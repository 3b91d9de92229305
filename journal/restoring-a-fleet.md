# Restoring a fleet

**Problem.** `candor restore` makes every copy on one machine, one database after another. For 1.44 PB that is months, and a failure deletes what is done.

| option | verdict |
|---|---|
| Each node reads its own copies from the archive | By arithmetic, only 4 times as fast with twelve nodes: each database is read three times |
| One node restores, and the others are seeded | Two empty copies cannot elect, so it needs a forcing or a new rule for failover |
| One node restores, and the others copy its files | A write that its disk loses would be lost on all three |
| **One node reads, and writes all three from memory** | Built. The archive's code is unchanged: it gets three `Disk`s, which lead over the links |

Only the last was built. Its cost is that a database starts again if any of its three nodes does.

**The plan is a file in the data folder.** In the config it would outlast the restore, and a replaced disk would restore old mail into a later timeline.
A disk can also go back to a time when it had the file, so a restore begins only while all three nodes wait for it.

## Measured

`tests/measure-restore`, on a busy machine: 1.5 GB of archive in 72 databases, 20 ms and 4 MB/s to S3 for each machine. Every message was read back.

| seconds | first run | second run | floor at that rate |
|---|--:|--:|--:|
| One machine, undisturbed | 1,314 | 413 | 375 |
| Twelve nodes, through 2 s of SlowDown and a kill, until all databases were online | 47.7 | 52.4 | 31 |

The fair ratio is the second run's: **7.9, just short of the aim of 8.** In the first, `candor restore` also searched each database's archived log for its format level. It now reads that from
the restored copy. Up to 8 s of the fleet's time are a fixed wait, which keeps UIDVALIDITYs rising.

## What went wrong on the way

- With four nodes no restored database came online. A node gave no vote on a record that nobody had claimed: such a record is no news, so it was never saved. That was
  one cause, found by reading. The other was that a node began to vote only once all its copies had been opened.
- Filling the archive failed once, in `archive flush`. A file of marks had become shorter between the reader's look at its size and its read, which counted as an outage.
  It now counts as a torn read, and is read again.

## Long listings

Uploads waited for a listing of all packs, under one limit of 60 s. The log now goes up meanwhile, and nothing is called restorable until the listing has ended.
The limit holds for each page of 1,000 names. With 365,000 packs and 0.2 s a page, a flush takes about 75 s.
