# A failover never ended on slow disks

**Found by** a review. The active died while the other two disks took 1.6 s for each request. No mail was taken for as long as that lasted.

**Cause.** An activation needs several requests in a row, and each try gave up after a fixed 3 s.

**Fix.** A try gets five times the slowest request on top, up to 30 s in all. For its own disk only requests count that have ended since the first of its tries,
so a candidate whose disk hangs gives way after 3 s as before (`slow_machines::a_failover_ends_although_both_other_disks_are_slow`).

**Cost.** On slow disks, a try that is stuck for another reason holds the others up for longer.
