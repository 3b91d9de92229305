# A page with many changes was not found in a sound archive

**Found by** the tester of the operator's tools. After 45,000 messages had passed through one mailbox, `user restore` said that the archive lacked a page, and repair could not get it either.

**Cause.** A search gathered a page's changes in memory on its way back through the log, and stopped at 64 MiB.

**Fix** (`read/find.rs`). Beyond that it notes only where each change is, and reads it again on the way forward.

**Test.** `a_page_is_found_whose_changes_do_not_fit_in_memory`.

**Cost.** Such a search reads that log twice, and may take 16 to 32 MiB more. It still stops after 2 million further changes, and then proves no loss.
Expected to fail: `a_page_is_found_however_many_changes_it_had`.
