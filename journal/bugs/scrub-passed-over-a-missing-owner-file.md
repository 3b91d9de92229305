# The scrub passed over an owner file that was gone

**Found by** a review. Two disks lost the entry of `owner`, and the status stayed green. After the next restart of all nodes an intact database waited for good.

**Cause.** The scrub wrote the file again only if it could be read and was garbled. Two folders without one count as new (I11).

**Fix.** It also writes one that is gone, if the folder still has a copy's log. One that cannot be read is replaced by renaming, since it may be
intact and the write may fail (`data_folder::tests::the_scrub_mends_...`). It costs nothing.

**Left.** A restart within the scrub's 10 s still makes the folder new. A file that is unreadable from the start on is left alone: the id is not known then.
