# On full disks, deleting outgrew the reserves

**Found by** the tests of an [earlier fix](large-deletion-stopped-a-full-database.md).

**How it showed.** Another program had filled the disks. In 5 of 12 runs, deleting every other one of 256,000 messages left a copy unable to write its pages. And some thousands of small changes stopped a small database.

**Cause.** Setting `\Deleted` on scattered messages splits the runs of flags. That added 1.5 to 1.7 MiB to a file of 14 MiB. The reserve did not depend on the database's size.
It was topped up only when half was gone, so each copy had from 1.3 to 2.7 MiB, by chance. The small changes filled the log, since a small database had not taken its whole ring.

**Fix.** A page file's reserve has a further quarter of the file, up to 32 MiB, and up to a 32nd of the disk for all copies. Once a disk has under 2 GiB to spare, or a copy has run for an hour, its ring takes all its space.

**Cost.** A small disk holds up to 3% less mail. The rings' space already counted as taken.

**Left.** A program that takes over 2 GiB and the rest of the disk between two samples, which are 0.25 s apart, finds a small copy without its whole ring in its first hour (`so_has_a_copy_in_its_first_hour`).
Scattered flags on a full disk can still use up the page file's reserve, if there are millions of them.

**Tests.** `test_deleting_on_full_disks`, and `a_disk_with_little_to_spare_keeps_a_whole_ring_and_room_for_flags`.
