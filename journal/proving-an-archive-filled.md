# Proving that an archive has the cold mail

**The problem.** A tester found six ways in which `archive flush` or a restore took an archive for whole while it lacked cold mail. Each inferred that from an absence:
no note, no `[cold]`, a count of zero, or no word against an old check. [The design](../docs/design/cold-mail.md#when-an-archive-is-filled) has the rule that replaced them.

| question | chosen | what lost, and why |
|---|---|---|
| What is a proof about? | Slots | A database and its accounts, as a check is. Each growth would void it, so `flush` would fail until all objects had been read again, for days in a fleet. A restore could not tell either whether a note was from before the growth |
| Whom does a flush ask? | The notes in the archive | The actives' memory, as before. A restore reads the notes, so the two could disagree |
| How does a cluster without `[cold]` know of its cold mail? | A record in each database that has freed pages | A count at each activation, which every cluster would pay for. A record in etcd, which a restore lacks |
| Does a handover carry that record? | No. It only says that the cluster must have proofs | A database with slots from another needs a count without gaps instead |
| What of a restore to a time before the filling ended? | It says `MAY LACK COLD MAIL`, with that time | Refusing. With the old cold store such a restore is whole. Copying every object of the store blindly would cover those times, but nothing could check what belongs to no live record, and the source may be an old archive that is gone |
| How is a bare mount point told from a new store? | A record in etcd beside the archive's note, and a probe that most nodes must see | Either alone. Records cannot help at a store's first use, where a node without the mount could be first. The probe passes if all nodes run on one machine |

A proof holds from one second after its walk, since `--at` may leave out the last tenths of a second. A flush waits that second out.

**What it costs.** A flush of a cluster without cold mail asks each database one more question. One with cold mail reads a note for each database.
One bad object in the archive makes `flush` fail until its database's check has ended, and makes restores to earlier times warn from then on. That is deliberate: the archive may have lost objects of deleted mail too, and nothing can check those.
In a cluster that grew before it had a cold store, a restore to a time before its first count warns without cause.

**What stays.** `init --restore-from` reads no pages, so it knows of cold mail only from notes and objects. It would miss an archive that has every database's pages and not yet one note, which each active writes within about a second of the archive's beginning. `candor restore` asks the restored pages too.
