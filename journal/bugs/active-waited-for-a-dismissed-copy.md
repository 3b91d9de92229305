# After a restore, an active waited for good for a copy that was dismissed

**Found by** the simulation `moving`, seed 9501292 at that time: one in 1,500. All three copies were up, and mail waited until it was forced.

**Cause.** A move had just begun to close when etcd was restored, and both passives had restarted. To put its record back the active needed the word of every copy,
the new one too. But that node had not saved the closing placement, so the restored record dismissed it.

**Fix** (`put_record_back`). The new copy's word is needed only if the move may have finished: this active has proposed that, or an old copy has saved a later
placement. Otherwise a successor's epoch would be on both other copies, and they would not obey. Where it is needed, that node has saved the placement, and runs its copy.

**Cost.** None.

**Test.** `three_copies_go_on_once_a_restore_has_dismissed_the_new_one_of_their_closing_move`. The model has the same rule.
