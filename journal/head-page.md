# A head page for each mailbox

## The problem

A delivery changed four leaves by about 200 bytes each: counters, the index of MODSEQs, entries, and stored messages. With cold pages each
changed leaf costs 147 kB: three copies read it, write it and read it back. `mail`'s `tests/traffic.rs` counts that, for a mailbox in no cache.
It leaves out the shared pages (receipts, free space), which are written once for many changes, and the log's padding to blocks.

| kB over three disks, 30,000 messages (2,000) | deliver 75 kB | flag the newest | flag any |
|---|--:|--:|--:|
| Level 2 | 1,087 (1,055) | 479 (463) | 617 (526) |
| [Runs of flags](flags-as-runs.md) alone | 1,085 (974) | 329 (235) | 333 (162) |
| And the head, with blind inserts | 666 (646) | 199 (183) | 234 (141) |
| And an empty set of unseen UIDs kept, and chunks padded | 617 (615) | 149 (149) | 230 (140) |
| Floor with one page of index | 577 | 147 | 147 |

## Options

1. A record of recent messages in `mail`, merged by each reader. Not built: quarantine's walk, salvage, the graveyard and the mover
   would each have had to know it, and it names body pages.
2. A buffer in the spare room of the root branch. Not built: that room is gone just when the mailbox is largest.
3. **A page in front of the root, inside `tree`.** No caller changed. It costs one page for each mailbox of more than a page, and one more
   dependent read for cold, old mail. A poll or STATUS reads one page where it read two or three.

There are no tombstones. An expunge therefore still writes its leaves, but deleting never allocates, which a full disk needs, and deleted bytes go at once.
Scripts and other rare records bypass the head, so no replaced text lingers in a leaf.

A spill moves the largest batches first, to eight leaves at most. Without that bound, 400 small entries for 400 leaves could exceed a log record, for ever.

## Wrong guesses

- The head was expected to end a delivery's cold reads by itself. It still read three or four pages. Marking the last unseen message as read deleted the
  set's chunk, and both that delete and the next miss went to the leaves. The newest chunk is now kept, empty.
- A flag on a random old message of a large mailbox stays at 230 kB, against an aim of 160. It reads its chunk's leaf and the branches above, and one in five spills.
