# A copy left a faulty disk empty-handed

**Found by** the tester of storage.

**How it showed.** One read error, or a disk that kept lying, made a working copy start empty on its new disk. Its database had two copies for the whole seeding.

**Cause.** The files might lack commits, and their damage would have been held against the new disk.

**Fix.** The files are copied all the same, without any megabyte of log or pages that cannot be read. Since they may lack commits, they get a new folder id, by the rules for a copy that starts empty.
Until their first verification, which comes before the old files are deleted, their bad pages count as missing, and not as lies of the new disk.

**Cost.** A retirement reads the faulty disk through.

**Left.** A copy that does not work at all, or whose map or root cannot be read, has nothing that could be checked, and is seeded.

**Tests.** `test_a_copy_with_an_unreadable_log_takes_its_pages_along`, and `test_so_does_one_on_a_disk_that_keeps_lying_and_the_new_disk_gets_no_blame`.
