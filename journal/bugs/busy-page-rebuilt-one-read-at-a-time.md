# Rebuilding a busy page took one read for each change, and stalled its database

**What broke.** The only healthy copy died while both others lost four page writes in five. Saves stopped
for 16 s, and clients got "try again". Nothing was lost.

**Found** by `test_only_healthy_copy_is_killed_in_a_storm…`, on a machine with a load average of 138, where
every step took some fifty times as long as usual.

**Cause**, inferred from the code and the counts of repairs. Both survivors lacked the shared pages, which
change in every record. The walk back along the log read each record by itself, one after another.

**Fix.** After eight records a dense walk reads the log in stretches of 1 MiB (`store/src/log/history.rs`).

**Test.** `a_busy_page_is_rebuilt_in_far_fewer_reads_than_it_had_changes`: under 40 reads for 2,000 changes.
