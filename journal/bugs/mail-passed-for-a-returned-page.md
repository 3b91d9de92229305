# Mail passed for a returned page

**What broke.** A user appended 4 KB of noise that ended with the mark of a [returned page](../returning-space.md). Each disk stored it with a hole, and it read back whole.
Then another program filled the disks. Packing zeroed that page, which no longer had its blocks, and no copy could finish a checkpoint.

**Tried first.** The mark named its page. In a nearly empty database a user could still guess that.

**Fix** (`store/sparse.rs`). The mark has a MAC of the page's number, under the database's secret. The store checks it, and sets a flag on the page's buffer. A disk goes by that flag, and never by bytes.

**Cost.** A page that was returned before has no MAC. It keeps its hole, but takes all its blocks once it is repaired, seeded or copied to another disk.

**Tests.** `mail_that_guesses_the_number_of_its_page_does_not_pass_for_a_returned_one`, and `marked_pages_read_back_and_keep_one_block_while_unwritten_ones_get_their_reserve`.
