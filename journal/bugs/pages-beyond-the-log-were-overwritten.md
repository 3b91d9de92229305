# Pages from beyond the log were overwritten

**Found by** review. Two disks forgot the last writes of their logs, but not of their page files. The database came online without the mail and with no alarm, and new mail overwrote its pages.

**Cause.** Such a page proves a lost tail (I1), but only if it is read. Nothing reads a free page, or one beyond the map.

**Fix.** A start reads 64 pages beyond the map, and the first page of each free run that the allocator could pick next (`recovery::lost_tail`, `space::next_free_pages`). A page of the log's last
epoch and from beyond its end counts as a known commit. So the disk is blamed, and the database waits unless a copy has that log.
The test is `two_liars::new_or_reused_pages_from_beyond_the_log_make_the_database_wait`.

**Cost.** A start reads 1 MiB and a few pages more. It misses a tail that wrote only to pages which it had itself freed: only reading the whole file could find those.
