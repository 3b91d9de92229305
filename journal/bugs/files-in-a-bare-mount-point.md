# A node wrote its owner files into a bare mount point

**Found by** a search for chance failures. Two cases of `test_disk_fault_grid` failed once each in 77 runs.

**What broke.** A disk was unmounted while it was slow to answer. The node then wrote `owner`, `owner-b` and `layout` into the folder beneath.

**Cause.** It checked the folder by its path, followed the path again, and claimed what it found. The scrub of those files had the same gap.
So had a running copy, which looked for its folder and then made it. The new test showed that once in 20 runs, and nothing forces that moment.

**Fix.** The check and the writes go through one open descriptor, a `PinnedFolder`. A copy with open files never makes its folder.

**Cost.** Two more system calls for each look at a disk. Without `/proc`, the gap stays. It also stays for a copy that is just opening.

**Tests.** `test_nothing_is_written_to_its_mount_point_if_it_is_unmounted_amid_a_look`, and the test in `pinned_folder.rs`.
