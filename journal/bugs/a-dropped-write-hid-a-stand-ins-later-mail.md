# A dropped write hid a stand-in's later mail

**Found by** the testers of the core and of the clients' record. A stand-in's disk dropped one block of an earlier message. Two disks then forgot a later one, and the database went on without it, with no alarm.

**Cause.** A stand-in's file ended at its first damaged record, both at a start and when records were fetched. The next save then overwrote the good ones.

**Fix.** The files are searched beyond damage, with the function that a copy's log uses (`Record::find`). New records go after the last whole one.
After a restart, the file with the latest record is the current one. It had been the one with the highest commit, which two files can share.

**Cost.** A restart also finds released records that had not been overwritten yet. They go with the next release.

**What is left.** A stand-in does not read its records back. So the message whose block was dropped is on two disks until the third copy is back.

**Tests.** `test_a_block_that_its_disk_has_dropped_hides_no_later_mail`, `one_write_that_it_has_dropped_hides_no_later_mail` in the simulator, and two unit tests of `stand_in`.
