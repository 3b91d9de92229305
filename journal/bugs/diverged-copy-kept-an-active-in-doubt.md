# A diverged copy kept an active in doubt

**Found by** the simulator: `forced`, seed 28,001,633. After a forcing, etcd was restored and the acker restarted. With all three nodes up, the database waited for the diverged one for good. Nothing was lost.

**Cause.** The active needs an echo from every copy before it puts its record back. A diverged copy sends none, and is set aside only on that record.

**Fix.** An active that waits only for copies which forcing gave up resigns. The failover hears all three.

**Test.** `a_forced_database_goes_on_after_a_restore_once_all_three_copies_answer`. The model has no forcing.

**Cost.** None.
