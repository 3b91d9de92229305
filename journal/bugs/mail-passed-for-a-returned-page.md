# Mail passed for a returned page

**What broke.** A user appended 4 KB of noise that ended with the mark of a [returned page](../returning-space.md). Each disk stored it with a hole, and it read back whole.
Then another program filled the disks. Packing zeroed that page, which no longer had its blocks, and no copy could finish a checkpoint.

**Fix** (`disk/sparse.rs`). The mark names its page, and counts only there. No client is told which pages its mail gets.

**Options.** Asking for zeros before the mark is no bar, since base64 that looks like noise is stored decoded. A flag in the page's header could not
even be guessed, but the log would have to carry it.

**Left.** In a nearly empty database a user could guess a page. It still harms only a disk that has no free block.

**Test.** `marked_pages_read_back_and_keep_one_block_while_unwritten_ones_get_their_reserve` has pages with another's mark.
