# Expiry took mail early, in three ways

**Found by** the testers of upgrades and growth (the first two), and of the recorded load (the third).

| how it showed | cause | fix | test |
|---|---|---|---|
| Trash was renamed, and later renamed back. Its mail went at once | Only a sweep dropped the watermarks of a folder that had lost its use, and none had run in between | Each change that can give a folder a use first drops the watermarks of the folders that lack theirs | `a_folder_that_loses_its_use_and_gets_it_back_between_two_sweeps_gets_a_whole_period` |
| After any restart of all nodes, Trash was emptied in accounts that were still being migrated, and their later passes failed | The guard compared a MODSEQ that had the pending skip added, and so took the folder for changed | It compares the stored one | `a_migrated_folder_waits_for_the_cut_over_after_a_restart_of_all_nodes_too` |
| With both clocks of the active 1.5 times too fast, mail of a 60 s period went in under 52 | Clocks within two minutes agree, and the node's own won the tie | Arrivals are dated by the latest of the clocks that agree, and expired by the earliest | `test_expiry_clocks` |

The first fix acts before the use returns, and not when it goes. So it covers every way of losing a use, also under an earlier release.

**Cost.** RENAME, DELETE and a change of uses read the list of folders once more, if the account has mail that is expiring. Mail stays longer by the
difference between the clocks, and by the age of the last reading of them, which is two seconds at most while the nodes answer.
