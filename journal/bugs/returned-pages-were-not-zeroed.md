# Returned pages were not zeroed

**What broke.** An account with 48 MB of mail was deleted. Its page files then read as zeros, but 20 MiB of the mail stayed on the device, in ext4's free blocks.

**Cause.** One transaction both zeroes a page and [returns](../returning-space.md) it. The disk layer punched the hole, and wrote only the first block. A file system erases no block that it frees.

**Fix** (`disk/sparse.rs`). The whole page is written first, and leaves the page cache, before the hole is punched. That costs what zeroing did before pages were returned.
Where the hole is there already only the first block is written, so a repair or a replay needs no room on a full disk.

**Test.** `test_erasing_returned_space` reads the device's blocks that the page file had.

**Also left behind.** An account that moved to another database stayed on its old one's lists for packing, for ever, and each sweep passed over it.
It now leaves them as it is purged: `an_account_that_leaves_a_database_leaves_its_lists_for_packing`.
