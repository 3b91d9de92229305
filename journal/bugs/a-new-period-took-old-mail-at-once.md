# A new period of expiry took old mail at once

**Found by** the tester of mail apps.

**How it showed.** Only Trash had a period. When Junk got one, its older mail went within seconds. Turning expiry off and on again did the same.

**Cause.** Sweeps note arrivals in both kinds of folder, and those notes outlast `expiry off`. Nothing recorded when a period had been turned on.

**Fix.** The order records that, by the time on which two nodes agree. A sweep applies a period only once it has passed since then.

**Cost.** `expiry set` needs two nodes that agree on the time. Nodes of 0.3.0 do not heed the record.

**Test.** `test_a_period_counts_from_when_it_is_turned_on_each_time`.
