# Stand-ins filled the system disk

**Found by** the tester of the operator's tools. With several disks and one node down, the stand-ins' files took the last byte of each `data_dir`. The status named only the dead node.

**Cause.** A stand-in took 32 MiB for each database, whatever the disk had. The status watched only the disks that hold copies.

**Fix.** A stand-in's room is a share of what its disk has to spare (`stand_in_room`). The status has an alarm for a `data_dir` that holds no copies and has under 5% free.

**Cost.** One `statvfs` every 2 s, on nodes with several disks.

**What is left.** The files still lie in `data_dir`, and have no reserve. A small disk there soon makes its node refuse to stand in.

**Test.** `test_full_data_folders`.
