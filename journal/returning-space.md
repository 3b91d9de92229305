# Giving space back

**The problem.** A page file never shrank. After an account was deleted, or slots had moved away, its room was of no use to the disk's other 47 copies.

| option | against it |
|---|---|
| Move pages down, and truncate | Nothing points from a page to its owner. The flush map, seeds and the archive all take a file to grow only. Not built |
| Punch whole pages, and let the flush map's fingerprint vouch for the zeros | It has 32 bits. A disk that zeroes 16 TB would pass one page of mail for a hole in a fifth of cases. Not built |
| Punch free pages, and leave them free | A full disk takes mail into free pages, which would then have no blocks. Not built |
| **Keep each page's first block, and take the page from the allocator** | It returns three quarters, and leaves the file system an extent for each page |

The header and a mark lie in the first block, and the rest is zeros. So the page reads the same with or without its hole. No check, repair,
seed or archive had to change, and each of them makes the hole again, since the mark travels with the page. A wrong punch is one more lie of the disk's.

Taking a page back writes it whole, into space that has no reserve. So that happens only with 256 MiB to spare. If another program takes
all of that before the next checkpoint, the copy cannot write those pages until there is room again.

**A wrong guess.** A node reserves its page files from their start when it opens them, which would fill every hole. Beginning at the file's end
looked harmless, but it left out pages that had never been written. The simulator then found a deletion stuck on a full disk.
The reserve now passes over just the holes that begin at a page's second block.

## Off by default

**The problem.** The active changed in two of four runs of `test_returned_space`. The wrong guess was that the busy machine alone did that,
and the test was made to begin again. It hid a real stall.

**Method.** Three nodes, one database, 8 MiB of cache. One client saves 3 KB messages, and one reads at random from 300 messages of 100 KB.
Each rests 20 ms between commands. That runs for 12 s as a control, and then for 32 s from the `user delete` of a third account of 100 MB.
The builds took turns, at a load average of 40 to 135 on 32 cores. Waits are in ms, one figure for each run. A star marks a run under strace.

| disk | build | control: p99 to read | to save | deletion: p99 to read | to save | longest wait | new epochs |
|---|---|---|---|---|---|---|---|
| Shared ext4, no journal, `discard` | ec6ae22c | 7, 9 | 20, 19 | 10, 10 | 15, 16 | 40, 44 | 0, 0 |
| | holes | 9, 8, 20* | 15, 16, 25* | 27, 29, 25* | 42, 32, 33* | 61, 134, 83* | 0, 0, 0 |
| An ext4 with a journal for each node, on liarfs with a delay of 5 ms | ec6ae22c | 16, 18 | 25, 26 | 21, 22 | 39, 45 | 63, 62 | 0, 0 |
| | holes | 18, 24* | 28, 31* | 216, 206* | 480, 417* | 941, 1,351* | 3, 2* |
| | switched off | 19, 18 | 32, 27 | 27, 24 | 48, 43 | 85, 62 | 0, 0 |

No control had a new epoch. A copy punches about 4,340 holes for 50 MiB, and writes each of those pages by itself.

| disk | a punch: median | p99 | longest | sum over all threads |
|---|---|---|---|---|
| Shared | 0.7 ms | 11 ms | 59 ms | 8 s |
| Delayed | 8 ms | 159 ms | 392 ms | 58 s |

On ext4 a punch takes the file's lock for itself, and waits for its direct I/O. On the delayed disk, 692 reads of pages fell from io_uring
to the threads, with a p99 of 256 ms. The log's syncs were not timed: they go through io_uring, which strace does not show.

**The choice.** `return_space` is off. The switch stops the marking of pages, not just the punching, since a full disk cannot take mail into a marked page.
Pages that are marked already are read, stored and taken back as before. The simulator still returns pages.

**Not built.** Holes cannot be merged, since each page keeps its first block. Turning this on for all needs holes of many pages,
or punches that are paced apart from the checkpoint and made only on a passive.

**The tests.** The two that began again after a failover now make one attempt. Their active is on tmpfs during the erasure, and their passives on real file systems.
