# One lost page of accounts stopped a whole cluster's upgrade, and the status said that mail flowed

**Found by** the tester of the operator's tools. A cluster from 0.3.0 served no mail at all, and one from 0.4.0 could not finish. Now that level 5 is not served, that one would have stopped too.

**Cause.** The order that raises a database's count of UIDVALIDITYs looked its placeholder address up in the directory. The pass over the spellings had to read every directory to its end. The status never asked about the level.

**Fix.** That order reads no directory. A database with a lost page no longer holds the pass up: etcd notes that spellings are missing, and each `upgrade finish` tries again, raises the level, and fails with the database's number until it can read them.
A level that is not served is a critical problem in the status.

**Cost.** Until then the recipient map only guesses the spellings of that database's addresses, as it did at level 5.

**Tests.** `test_older_clusters.LostPageOfAccounts`, and `test_mail_waits_for_the_last_node_and_then_each_can_still_go_back_one_release` for the status.
