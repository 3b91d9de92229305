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

**Not known.** Two clusters that returned space together, on one disk that other work had saturated, both saw that disk hang, and changed
their actives. A punch locks its file and needs the file system's journal, so it may have had a part. Its effect on waits has not been measured.
