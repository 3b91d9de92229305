# A restored cluster began anew in empty folders

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** If the restored files were not yet in place, or `mv` had put each `data` folder inside a mount point, the databases
came online empty and mail bounced.

**Cause.** Three empty copies and no record in the coordinator are what a new database looks like.

**Fix.** A restore writes a log for every database, and its cluster id shows that it was restored. In such a cluster, a first
activation that hears three empty copies waits, and `candor status` says why.

**Test.** `test_archive_hosts`. The model and the simulator (`from_archive`) each meet this wait, and fail without it.

**Cost.** One more reason to wait, in the status. Clusters that earlier versions restored are not recognised.
