# Dead file handles were kept

**What broke.** A copy whose sync failed was opened again, but on the same descriptors. If the volume had been mounted
afresh, the copy stayed down until the process was restarted. Without direct I/O, recovery could read log from the kernel's
cache that had never reached the disk. And a copy whose files were deleted or replaced went on syncing the nameless
ones, and was shown as healthy until its next restart.

**Found by** review: only a test called `FileDisk::close`.

**Fix.** A failed sync drops the database's descriptors. A sync fails if its file is no longer the one that has the name.
The log's syncs skip that look, to spare commits, so it is the next checkpoint that notices. The copy then reopens,
untrusted, and its peers fill it.

**Tests.** `a_file_whose_sync_failed_is_opened_afresh` and `a_file_that_was_deleted_or_replaced_does_not_pass_for_synced`,
in `crates/disk/tests/disk/honest.rs`; `tests/test_shared_pages.py` on real nodes.
