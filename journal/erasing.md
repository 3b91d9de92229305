# Erasing deleted mail

**The problem.** `user delete` said "for good", and only flipped bits in a bitmap. The subjects and bodies stayed in `pages`,
and a seed carried them to disks that were put in afterwards. Removed cells stayed in live leaves too.

Whatever blanks a page has to be a log record: a write outside the log is a lie to the flush map, and repair undoes it.
`overwrite` already logs a page of zeros in 32 bytes, with no base image, and does not grow the file. So no format changed.

| option | against it |
|---|---|
| Blank in the transaction that frees | No timers, and the strongest promise. But the records are tiny, so neither the ring nor the backlog would slow them: deleting 10 GB would queue 640,000 page writes on each copy at once. It also misses what earlier releases freed. Not built |
| A stored list of pages to blank | Freeing would then allocate, and it must work on a full disk. Not built |
| "Not blank yet" bits in the summary | No cost for an idle database, but a change of format, and a busy one has them all set daily. Not built |
| **Rounds over the bitmaps, with the knowledge in memory** | Each new active reads the free pages once, at 4 MiB/s |

A later round reads only the pages whose version in the flush map is newer than the round before. Most expunged pages
are never blanked, since the allocator hands out the lowest free pages first, and new mail overwrites them within the six hours.
A deleted account cannot wait for that, so the job that frees it notes which bits it flipped, and those pages go first, unread.

Cells are zeroed as they are removed. That logs their bytes once more on an expunge, and half a page more on a split.
The cost was not measured.

A wrong guess: one lasting set of blank pages would do. A page that was in use during a round stayed in the set, and
its version was old enough by the next. Each round now builds its set anew.

**Not erased:** holes that earlier releases left in leaves that are still in use, until they are filled or the account is deleted;
pages under a node that was cut out, which stay allocated; and a deleted account's address and logins, which `user restore` needs.
