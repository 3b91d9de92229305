# Finding damage before a client does

**Problem.** A check on every read keeps answers right, but it finds a lost write only when someone
reads the page, which may be months later. By then the log that could rebuild it is gone, and the
other copies may have failed too. These choices were made on paper; `storms.md` has the measurements
of how they behave.

## Read-back before the log is recycled

If all three copies lose a write, only an older image and the log can restore it. So the pages that
changed between two checkpoints are read back, and their log stays until that is done.

- *Straight after the write* would be simplest, but the controller's cache may answer. So a batch is
  read as late as the ring allows: 156 MiB of log later with the usual 256 MiB ring, 24 MiB with the
  64 MiB of `candor dev`.
- *Choosing the pages by the flush map* (all versions since some position) needs no extra state, but
  it takes in the newest writes too, which are then read too early, and some twice. So each checkpoint
  hands over its set of changed pages. Only after a restart does the map supply them.
- *One copy* reading back would be enough to save the page, at a third of the reads. But then each
  copy's recycling would wait on another node. So every copy reads back its own writes, which
  adds as many bytes read as page bytes written. `read-back.md` measures the cheaper way.
- At first a bad page held the log for at most 10 s, and a copy that was away held none. Both lost mail:
  see [log-segments.md](log-segments.md).

A cache that answers the read-back, and loses the write later on all three copies, still beats this.
Then the mailbox is quarantined.

## A sweep after one find

A cache fault has no fixed length, so "check the last N pages" is either too little or too much. The
log is cut into stretches of 16 MiB instead. A find queues its own stretch and those beside it (further
back than forward, since an index page is written up to a checkpoint after its change), and the sweep spreads until it stops finding anything. The disk's other databases start from their newest
stretches. The flush map says which pages belong to a stretch, so no list of recent writes is kept.

## Rebuilding from the log

The chain of a page's changes runs backwards, and a hot page's may be thousands long. Collecting the
changes in order to apply them forwards would need unbounded memory. So they are laid over each other
newest first, each filling only the bytes that are still unknown: 32 KiB a page, whatever the chain's
length. The result is an ordinary patch, checked against the checksum that the log carries.
