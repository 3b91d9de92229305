# A third disk that was only late was given up

**Found by** the review of the design, and shown by the testers of the core and of the clients' record. With a passive 0.5 s late, mail got `250` on two disks. Both forgot it in a power cut, and the database waited for a forcing.

**Cause.** A note in etcd took the third disk's place after 7 ms for a passive, and 100 ms for a stand-in. Nothing showed that.

**Fix.** Two disks commit only while every further one has failed, and the status shows that state. [The decision](../only-failures-lead-to-two-disks.md) has the options.

**Cost.** Among three nodes, a slow or hung node holds up changes for 2 to 4 s, once.

**Tests.** `two_disks::among_three_nodes_a_late_disk_is_waited_for` and its neighbours, `test_two_disks.ThirdDisks` and `test_two_disks.State`. The simulator now checks each commit of every run for it.
