# Deleting made no room on a disk that another program had filled

**Found by** a test of deleting after a restore.

**How it showed.** Another program had taken each disk's last block. A user deleted all mail, and deliveries still got `452`.

**Cause.** With under half of its margin free, a disk refused all new mail. Deleting frees pages inside the page file, and no block of the disk.

**Fix.** A copy that has its whole ring and its fixed reserves needs no further block. So it takes mail into its free pages, but for 8 MiB that are kept for deleting.

**Cost.** None was found. Deleting less than 8 MiB may still make no room on such a disk.

**Test.** `test_it_frees_room_in_a_cluster_that_never_had_a_hold`, in which another program again fills the disks.
