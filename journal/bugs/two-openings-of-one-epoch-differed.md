# Two openings of one epoch differed

**What broke.** A copy committed a record that the others did not have, so its log could never continue theirs.
The record changed no page, and no mail was lost, but the database was left with two copies.

**Found** by the cluster simulation, at seed 23,041,232, after more than 140,000 fresh seeds had passed.

**Cause.** A restored coordinator gave out epoch 2 twice. Both candidates opened it at the same position, on the
same log, but each wrote its own commit position into the record. Copies compare logs by epoch and position,
so the loser took its record for the winner's. The hash chain shows such a fork at the next record, but the
commit position came first.

**Fix.** An opening record names no commit position. It is now a function of the log before it, so two that
agree in epoch and position are the same bytes. The layout is unchanged; the format's sample was written anew.

**Test.** `two_copies_that_open_one_epoch_on_the_same_log_write_the_same_record`.
