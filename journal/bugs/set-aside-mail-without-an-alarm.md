# Mail that was set aside raised no alarm

**Found by** the tester of replication.

**How it showed.** A drained node came back and set its copy aside. The status was silent, and `node remove` succeeded, after which the manual says to wipe the disk. The alarm also ended when an entry's disk was unmounted.

**Cause.** The status listed entries only beside a database's three copies, `node remove` did not look at them, and a bare mount point listed as empty.

**Fix.** Entries are shown for each node. `node remove` refuses, and a retirement waits, while there are any. A disk that is away keeps its last list, also over a restart.

**Cost.** The operator must move the entries elsewhere, or give `--abandon-old-copies`.

**Test.** `test_changing_disks.DrainedNode`, and `test_entries_in_set_aside_hold_up_a_retirement_and_keep_their_alarm_when_the_disk_is_away`.
