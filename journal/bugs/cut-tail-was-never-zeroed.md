# A log tail that a failover had cut was never zeroed

**Found by** the tester who checked clients' records against the promises.

**How it showed.** An active was cut off during an APPEND, and the account was deleted. Twelve hours later the message was still in that node's `log` and `twin`.

**Cause.** The zeroing of old log ended at a checkpoint. A cut tail lies beyond the log's end.

**Fix.** After each zeroing of old log, a copy also zeroes as far beyond the end as a tail can reach. It does so only while all its records are applied, and where the last lap is zeroed already.

**Cost.** Up to 12 MiB of writes an hour for a quiet copy, and as much for its twin.

**Test.** `what_a_cut_tail_has_left_beyond_the_logs_end_is_zeroed` in the simulator.
