# A copy whose page file was gone passed for healthy

**What broke.** With `pages` removed, a passive started, caught up and was `healthy` within a second. It reads no page
unless it must, so only the scrubber would have noticed. The others counted it as sound. An operator who did that to
each node in turn, and waited for health each time, lost all mail that was older than the ring.

**Found** by `test_data_folders.RemovedFiles`.

**Fix.** A page is written before a map names it. So at a start, every page of the map beyond the file's end is pending.
If the ring still has all of those, they are left to the read-back.

**Left.** A page file that is old or zeroed, but long enough, is found by reads and by the scrubber, like any lost write.
