# File times hid a longer twin

**Found by** a reader of the twin's code.

**How it showed.** `log` was overwritten on all nodes with an older copy that kept its old time, as `cp -p` does. The twins had the mail, but the database waited, and a forcing lost that mail.

**Cause.** The records of the two files were compared only if the log's file was the newer.

**Fix.** Every opening compares the records. If the twin's reach further, those from the checkpoint on are copied into the log. Copying all its blocks was tried first: one that a power cut had left stale then damaged a sound log (`test_mixed`).
A log with records that the twin's history lacks is set aside, as before. A twin whose records end sooner is brought up to date.

**Cost.** Each opening reads the flush map and the log since the checkpoint three times, where it read them once.

**Test.** `test_twins.Twins.test_so_do_those_that_get_their_old_times_back`.
