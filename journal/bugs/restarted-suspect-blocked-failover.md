# A suspect that restarted kept a failover waiting

**What broke.** A slow passive restarted and was back before the active could drop it, because the coordinator was away
for those seconds. When the active died, any time later, the database waited for it although the other two copies were whole.

**Found** by reading. `a_suspect_that_restarts_without_being_dropped_holds_up_no_failover` scripts it.

**Cause.** A suspect that had been dropped once in the epoch was kept from joining the ackers. The same rule kept a listed one
from being named again. So the record went on naming a dead process, for which only the active can vouch (I7, I11).

**Fix.** Only a copy that is not listed stays out.
