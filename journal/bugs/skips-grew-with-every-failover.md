# Skips grew with every failover

**Found by** the tester of failover.

**How it showed.** After 5,000 switchovers, one restart of all nodes raised UIDNEXT by 327 million. Four such restarts used up an address's UIDVALIDITYs for the timeline, so the next forcing lowered one.

**Cause.** The count of skips was set to the number of the log's epochs, so that it would rise even if etcd had forgotten it.

**Fix.** It is set to that only if the record is doubted. Otherwise it rises by the epochs that the record has not seen published, which is most often one.
A large skip also [takes fewer folder numbers](forgotten-folders-ids-came-again.md), so a timeline's values last for some 50,000 epochs that are skipped at once.

**Not chosen.** A doubted record can't be counted on from. It may be from before an earlier release, or an earlier restore of etcd, raised the count.

**Cost.** None. An activation on a restored etcd still skips 65,536 UIDs for each epoch.

**Tests.** `a_restart_of_all_nodes_skips_as_little_after_many_switchovers`, `four_large_skips_leave_a_folder_below_the_next_timeline`.
